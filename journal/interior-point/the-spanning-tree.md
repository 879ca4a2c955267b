# The spanning tree as a circuit

**The problem.** The interior-point method needs a nearly maximum spanning forest in each of its 28 steps, and two sums along it in each of about 270 iterations. The forest of the sweeps could not serve.
It lived for one step, its sums ran in one lane behind an evaluation, and it trusted the graph that the solver passed. With a graph whose routes were not inverses, servers would have opened
destinations that were no permutation. A prototype of the mend counted 13.2e9 gates and 1,250 layers for a cut and two rounds.

All figures are counted on the clear backend. Unless they say otherwise they are for 400,000 firms, 5.2 million payables and 20 lanes. [The current ones](../measurements/figures-from-the-manual.md#forests) are in the docs.
The prototype ran on a generated market of that size, and ours on a random graph with hubs, so comparisons with it are rough.

## Keeping the tree between steps

| Option | Why or why not |
|---|---|
| A tour in every step | Steps should be one or two iterations. A tour of 2.2e9 gates and 133 layers in each would add a third to two thirds. |
| The walk in the checkpoint | The solver can write to the state, and the route would have to be set up again anyway. |
| **In memory, in the graph; links and heights in the state** | Loading is free. A resumed run pays one tour for each stored forest, through the guard. |

## The sums

**One adder for each stop, not two.** A running sum by a tree takes an adder up and one down. A chain takes one, and seems as deep as the vector is long. But one bit of all the chain's sums is a running XOR of
that bit of the values and of their carries, and XOR is free. So the chain is as deep as one adder. With several lanes a second adder adds each lane's start, so the gain is only in one lane:
11 gates a bit for each firm in a subtree sum, against 13. It also makes far fewer nodes.

**A relay between the lanes.** The lanes' totals used to cross by an evaluation, which ends the ripple and cannot be deferred. They now go along a route of lanes² rows, column by column.
A sum of 52 bits takes 67 layers on 20 lanes and 60 in one. The prototype took 138 with evaluations, and 91 with a small route.

**An exit adds the complement and a carry,** where it used to add a negated value. That spares each firm an adder in an ancestor sum.

| Tried, on the descent's iteration in one lane | 100 firms: 130 layers | 2,000 firms: 134 layers |
|---|---|---|
| Running sums in blocks of 4 bits, joined by a shallow adder | 125, for 12% more gates | 134, for 12% more gates |
| The walk's exchanges in batches of 4 columns, not 8 | 124 | 127 |
| Of 2 columns | 119 | 122 |
| Of 1 column | 115 | 118 |

We expected the blocks to halve the sum, and dropped them. The likely reason why they gain nothing is that a firm's excess comes out of ripple adders, one bit a layer, and the chain already keeps up.
Narrow batches do save layers. But each is a pass through ten hops, and batches of two columns add about 70 passes to an iteration to save 12 round trips. We did not time that on servers, and left it.

## The mend

| | Cut | Round | Last round | Mend |
|---|---|---|---|---|
| Prototype | 4.3e9; 187 | 4.1e9; 459 | 4.8e9; 604 | 13.2e9; 1,250 |
| First circuit | 3.0e9; 173 | 3.7e9; 361 | 3.9e9; 475 | 10.6e9; 1,009 |
| With a guard on ranks | 2.6e9; 170 | 3.2e9; 369 | 3.0e9; 478 | 8.8e9; 1,017 |
| And maxima that ripple across the lanes | 2.6e9; 170 | 3.2e9; 333 | 3.0e9; 440 | **8.8e9; 943** |

The first circuit had these changes together, and we did not count them one by one:

- A word of the cut has five random bits, not one for each bit of its weight. Its coarse shift is one sum of products for a group of eight accounts.
- Names are compared at the payable alone, and only six of their twelve bits break ties. The last round's keys have no names.
- The stop's position is part of its bid, so one maximum finds a piece's one winner. The prototype needed a second scan.

**The guard on ranks.** The guard of `Forest::new` needs heights that rise along every link. A round's had 35 to 41 bits, of which 21 only ordered firms within a piece. But an old forest stays a forest
however its links are turned, unless one is used both ways. So `Ranking` checks that by one bit, and compares only the pieces' ranks. In the last round that comparison is the one that the solver needs anyway.
It adds about 50 lines to the trusted core.

Nine rounds from nothing gave a spanning forest with 99.998% of the greatest weight. After every weight had risen by 0 to 7 at random, a cut and two rounds gave 99.93%.

**A mistake that we found by reading.** The walk began at the least root and took the other roots in descending order. So which of two trees was senior could depend on a third, and with it a
firm's setoffs on firms that it has nothing to do with. The walk now ends at the least root.

## A cheaper tour, and tournaments

| | Cut | Round | Last round | Mend |
|---|---|---|---|---|
| Before | 2.6e9; 170 | 3.2e9; 333 | 3.0e9; 440 | 8.8e9; 943 |
| After both | 2.07e9; 153 | 2.48e9; 312 | 2.31e9; 404 | **6.86e9; 869** |

The cut has no tournament, so the tour alone saves 0.53e9 gates and 17 layers. The tournaments save the rest: 0.19e9 and 4 to 19 layers a round.

**The tour.** It had four sets of keys, each with 128 columns of tags: the names, the places, the table, and the final route. The final route's own hidden permutation now names the stops.
We had put this off, since the backend needs a route that is used first and aimed later. The exchange's proof needed only that the batches are closed before the tags move.
We also thought of random 56-bit names, which need no shuffle. Their width costs what the shuffle did.

**Tournaments.** A bid had the stop's position below its key, and the winner was found by comparing again. A token now follows the outcomes down each tree. The choices are the same to the bit.
We expected 25 layers a round from the 20 bits less, and in the ordinary round got 4.

The test of uniform tours then failed, with χ² = 83 at 23 degrees. The test through all namings passed, so the fault was the clear backend's: its first shuffle under neighbouring seeds was not uniform. It now forks its generator.

## Not built

The gains are calculated.

| Idea | Gain | Why not |
|---|---|---|
| Keep the route to the places, and prune in that order for the cut | 0.5e9 a mend | A second way to make places in the trusted core, and one more route in memory. |
| Stages without a tour, so that none exceeds 2.2e9 gates | Shorter steps | Six stages need six iterations beside them, and so older weights. |
| A secret matrix of ancestors for about 100 firms | Sums in about 15 layers | The mend needs the walk anyway. |
