# Failures stay local

**The problem.** A flow that is one cent out of balance is worth nothing. So the fixed schedule cleared nothing, for everybody, whenever one part of the economy did not balance in time. A grid of 6,400 honest firms cleared 0 cents.
So did a healthy market that was tied to such a grid by ten invoices, and 16 of our 26 attacks left a market's honest firms under 5%. We had screens for chains, for giants and for components that trade with nobody else
(last at `e4bad63`). Each stopped one case, and a ladder got past all three.

## Options

All but the first and the last were plaintext models, with estimated costs.

| Option | ANDs an invoice; layers | Outcome |
|---|---|---|
| The screens | 60,000; 53,000 | As above |
| A cheaper solve alone | 35,000; 29,000 | Hard economies fail sooner |
| Trim the flow at the firms that are stuck | On paper | The front moves one arc a round, and nested structures restart it |
| Cut along level sets of a diffused signal | | Loses 20% or more on regions and lattices; gentler cuts miss wide bands |
| Cut only between pieces in series | | Nothing fails alone: 9 of 30 attacked nights cleared next to nothing |
| Cut, and mend the flow by pushes alone | | 150 to over 600 rounds |
| The old solve, cells, and the old solve again | 101,000; 79,000 | 1 of 255 runs under half |
| The cheaper solve, cells, and one more on what is left | 76,000; 63,000 | 2 of 255 under half; planes keep 85 to 93%, and a large lattice 49% |
| **One attempt on the whole, and two in cells that each start from the flow so far** | See [the figures](the-former-solver.md#how-much-it-clears) | |

## Why an attempt starts from a flow

The models solved the second time on what was still open. That can only add circles, and never undo one, so what a cut loses stays lost, and a giant's clipped part and its remainder are solved apart.
We made an attempt *change* a valid flow instead: accounts between cells keep theirs, and inside a cell a flow may also fall. That is block coordinate ascent. It costs a second clip and a subtraction, and one mechanism now does four jobs.

- The floor is the first attempt's start, so it holds by construction.
- A failed cell keeps its start, and so does one that lost.
- A second cut in other places wins back what the first lost. In the model, with the first attempt forced to fail, a line of towns went from 97.7% to 99.96%, a river from 83% to 98.6%, and a lattice from 73% to 97%.
  Two short attempts beat one long one, which gave 84 to 93% and lost whole cells.
- A hard night under [`until-balanced`](../guarantees/until-balanced.md) is the same loop, run further.

**Rings moved to the front.** Clipping gives all giants of a ring one size, so an attempt cannot see which is the smallest, and does not route ordinary trade round it. A ring of eight giants in a small economy missed
37% of the ordinary firms' worth, although it reached 99.99998% of the optimum. With the first round of rings before the attempts, the smallest link is full from the start, and the miss is under 0.1%. It costs nothing more.

## Sharing layers

A cut takes 7,700 layers and few gates in each, while PDHG takes many gates in each layer. On far links both cost time, so we wanted them in the same layers.

| Option | |
|---|---|
| Two machines on two threads, merged by the backend | Openings and the queue of permutations would need one order across both. Not built. |
| Coroutines that meet at each evaluation | The same, and a second kind of control flow in the trusted core. Not built. |
| Cut beside the first attempt's sweeps | Both open things, and only a flood's passes could overlap: an estimated 3,000 layers |
| **Record some iterations, and let each evaluation of the clustering take along what fits** | Some 40 lines in `circuit`; about 4,000 layers fewer for each cut |

PDHG opens nothing, so it can be recorded ahead (`Machine::defer`). The part that an evaluation takes along is chosen by scheduling every gate as *late* as possible. We expected to take them as early as possible, but that separates
the products of one sum, and each piece would then cost a gate of its own. With the late rule the count of gates does not change at all.

The price is that the first cut is guided by the descent's flow at about its halfway point, and that the second cannot know which cells failed. A step of the sort hides next to nothing, since it is mostly openings.

## Steps

A failure throws away the step in progress, so no step should take over about 25 seconds on far links. At 400,000 firms on market, the solver's longest have about 1,050 ANDs an invoice and 600 layers, or 1,100 and 840.
The join's first step had 1,770. Checking the books' order is now a step of its own, which leaves 1,370 for the shuffle. That cannot be cut further, because the shuffle's keys die with the committee.
