# Finding the cells

**The problem.** [Attempts in cells](failures-stay-local.md) need a partition in which the market is one cell, everything long is in short pieces, and little debt is cut. [How it works now](cells-as-they-were.md).
The walks along capacities and the leaves, which this page arrives at, have since given way to [tolls](tolls.md).

## Where we started

A plaintext prototype merged cells along the first descent's flow for 20 levels, the smaller into the larger, and stopped a cell once its volume was 12 times its border. Six more rounds mended the borders.
It had three special rules, each for a failure that had been seen: ignore much denser cells, let weak links wait, and let no large cell eat a chain piece by piece. It was never a circuit. Its authors had tried and dropped:

| Idea | Outcome |
|---|---|
| Cut along level sets of a diffused random signal | Lost 20% or more on regions, Sarafu and lattices; gentler cuts missed wide bands |
| Cut only between pieces in series | 9 of 30 attacked nights cleared next to nothing |
| Finish large cells later; let a whole piece follow its invoices | Each opened a way into the largest cell |
| Grow cells on an earlier flow; drop firms with extreme prices | No better |
| Finish cells at a ratio of 8, or of 24 | At 8, regions kept 70% at full size. At 24, lattices and rivers stopped balancing. |
| Cut the failed cells again | 4 failures in 140 runs of the hardest attacks instead of 20, for 32,000 more ANDs an invoice |

Two things were wrong with it. A level takes a sort and several sums within cells, so 26 of them would take some 20,000 layers. And a *tube*, in which each colluder owes three of the next thirty, got into the
largest cell in 3 draws of 20, and then the night was lost. The market's cell grows first, and eats the tube from its ties before any stretch of it has closed.

## What we tried

These ran in a plaintext model with one attempt in cells and the first attempt ignored, 3 to 16 sets of coins each. The model was never part of the tree. Shares are what honest firms kept.

**Fewer levels.** If every cell follows its draw, as in Borůvka's algorithm, sizes triple at each level and 8 levels do. But nothing then finishes a market: at 400,000 firms its largest cell had 55% of the firms.

| To get the market whole and clean | Outcome |
|---|---|
| Forbid large cells to eat, and pool all unfinished cells at the end | The tube's unfinished stretches land in the pool. Recruits left under half in 9 of 16 runs on market and nightly. |
| Exponential shifts (Miller, Peng and Xu, 2013) | On paper: no sorts, and a proved radius. But it cuts an expander, or a town, a constant fraction of the time, and a small radius does not make a cell easy. |
| A walk along flows, from the oldest part of the largest cell | Separates a tube when the source is clean. It held some of the tube too often, and recruits draw so much flow that the honest heat is uneven. |
| **A walk along capacities, from a few small pieces, with a limit on both sides** | All honest firms end within a factor of 1.4. No tube, band or gateway left nightly under 99.9% in 12 draws each. |

We had expected flow to be the better picture of the graph, since the prototype relied on it. It is the worse one, because colluders shape it. We had also expected a generous limit to be safe. At a factor of 4, a chain
through recruits passes, being tied at a ratio of about 60, and the cell fails. The limit can be as tight as 1.4 only because capacities mix so evenly. Where they do not, a tight limit did harm (regions kept 68 to 81%), hence the test for whether the walk has mixed.

**Dead ties** defeat capacities: a ladder of cents whose members owe honest firms, and are owed nothing, is part of the market to any walk that goes both ways.

| Second test | Outcome |
|---|---|
| A walk along flows, against the first walk's median (`0cf829e`) | Recruits absorb flow, so honest firms failed it: 91% on nightly |
| The same against its own median (`37d9611`) | 96%. But the ladder's members had joined the sources one by one, and heated it: 1 run of 3 lost |
| Only heavy firms are sources (`98e711d`) | None of 4 lost. But a band of giants makes the first descent so coarse that only 740 of 9,000 honest firms had any flow, and the market kept **63%**. We met that on the first fresh seed. |
| **Two walks along capacities, one forwards and one backwards** | 100% beside the giants, 99.96% beside the recruits, and 99.9% beside the ladder. Each moves along half the accounts, so the cost is the same. |

**The comb.** An independent attacker then built what our own notes had named as a gap: a band whose members owe honest firms, and are owed by a colluding hub, or a tree of hubs, that is itself owed little. It passed all three walks, and a market kept 2.5%
at 10,000 firms and 1% at 400,000, whatever the coins. The one-way walks now divide by a firm's volume on both sides, so that heat crosses a hub no faster than debt could. Market then keeps 99.99% against one hub and against trees of fan-out 3 and 12.
But lopsided honest firms are slowed too, and the limit is a trade-off on `nightly`. These are single runs at 10,000 firms:

| One-way limit | Combs that won on nightly | The others leave | A ladder leaves (99.99% before) |
|---|---|---|---|
| **1/6** | 0 of 4 | 91 to 97% | 96.7% |
| 1/11 | 1 of 4 | 96 to 99% | 99.1% |
| 1/23 | 3 of 4 | 99.5% | 99.6% |

We chose to lose a few per cent under every attack rather than everything under one. [Another comb](../checks/attacks-on-the-solver.md) beat this defence within minutes.

**Sources.** We first heated each piece with probability 1/32. Sizes have a heavy tail, so the median heat fell as low as 2 in 4,095. With the pieces of the second level it was still only 32 in 16,383 at 400,000 firms, and hence later pieces in larger economies.
Heating only firms *above* the median size left a uniform market without any source. A unit test found that, and no generated economy would have.

**The three special rules survived.** We hoped that the walk would replace them, and on a market it does. An economy of towns does not mix in 20 steps, and there they are still needed.
A random search over 31 sets of rules had 16% of runs under half without the waiting of weak links, against 2 to 8%, and 9% without any rule on density, against 1%.

| Against recruits in regions | Median |
|---|---|
| Discount accounts between firms of unequal volume | Under half in some runs |
| Refuse a much denser target after drawing it | 75%: light cells draw the same target again and again, and towns never form |
| Hide finished cells instead | Under half in most runs |
| **Hide much denser cells from the draw** | 95%, and about 1 run in 15 under half. With both cuts of the real circuit, 95 to 99%. |

**Overshoot.** One level can multiply a size by ten, and a lattice of 40,000 firms got cells of 10,000, which a short attempt cannot solve. It kept 83%. Large cells that are half finished now move only to a majority, and it keeps 96 to 98%.

## On a fresh seed

These are `rehearse` at `8bec467`, before the comb, with 10,000 honest firms (Sarafu has 37,677) and one run for each attack of an outside suite. They were not repeated in full after the comb's fix, which took a ladder on nightly to 96.7% and a band of recruits to 98.1%.

| Attacked | Runs | At 99.9% or more | Median | Worst |
|---|---|---|---|---|
| market | 26 | 25 | 100.0% | 97.5%, a chain of recruits |
| nightly | 26 | 24 | 100.0% | 90.2%, the same |
| regions | 6 | 4 | 99.9% | 91.3%, a band of recruits |
| Sarafu | 6 | 0 | 99.4% | 98.9% |

In eight more draws each, a tube left nightly 100% and regions at least 99.0%, and recruits left regions 84 to 96%. A market that was tied to a grid, a lattice, a thin lattice, a line or a river, by 10 to 1,000 invoices, kept 100.00% of its own (one run each, at `0d31412` or just before).

**Small runs misled us about full size.** Market at 400,000 firms with a tube kept 26% on an early large schedule, which had 8 sweeps in cells. When we traced later runs the cells were right: 354,408 firms in the main cell and the tube outside.
But a few lumps of imbalance drain slowly, and the main cell needed 13 sweeps, where 80,000 firms need 6. Since `7214f24` it needs 9, and it now has 13. A coarser unit of flow saved only one. That is one economy, one attack and one seed.

## What to try next

1. Run every attack at 400,000 firms. There only the first cut seeks the main cell, so nothing makes up for its failure.
2. Tell a colluding hub from a lopsided honest firm. Weights that are a true circulation would do it: scale the capacities until each firm's two sides agree (Osborne's balancing), and walk on those. The first descent's flow is one, but giants can blind it.
3. Let a lump leave by several accounts in one sweep.
4. Guard economies of towns, where the walk does not mix. Recruits still cost them up to 16%.

## In the circuit

Weights are in block floating point, 12 bits for each account and an exponent for each firm, and all ratios are compared as logarithms. Cells are told apart by 11 bits of their labels. A firm's highest priority is found bit by bit with
a probabilistic OR, in 5 layers a bit. The walk's weights are powers of two, so that a product is one selection, and it divides by the next power of two above a firm's volume, which also makes it lazy.
The first version cost 8,150 ANDs an invoice and 7,700 layers on market at 10,000 firms, against an estimate of 9,500 and 14,000 for the prototype.
