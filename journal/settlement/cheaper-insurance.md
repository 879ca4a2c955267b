# Cheaper insurance, and one sort

10 January 2027.

## The problem

With a cheaper descent, the join, the sweeps and the splitting are over a third of a night. We aimed at 100e9, 130e9 and 300e9 gates for them at 400,000 firms. **We missed all three,** and lowered no guarantee.

Costs are counted by `examples/costs.rs`, on a padded `market` of 400,000 firms or of 2,000 (the *pilot*). The join's are counted by `costs_of_each_step`. None was timed on servers.

| Change, by itself | Gates at full size, 1e9 | Layers |
|---|---|---|
| Amounts of 40 bits, for 56; a push and its move in one step; a flood's choices summed as one gate | Sweeps 160 to 137, pairs and rings 26 to 21 | 1,000 fewer, and 150 in the pilot |
| A long table's merge by swaps | 1.6 fewer in each of the long rounds, or 21 | 60 more in each |
| Pivots by each bucket's own length, and more levels | 1.9 fewer in each, and more in the shorter ones: 33 | 4,700 more, with the merge's |
| The same sort for the join | None | The pilot's join 903 to 512, for 0.15e9 more gates |
| The first verdict at the descent's own prices | | 13,400 fewer in a pilot under `until-balanced` |

So the splitting went from 493e9 to 439e9. The layers are from before two of them shared a trip.

## Where the splitting's gates go

For each row of a long table:

| Shuffle | Sort | Net | Fold | Lay | Merge | Cut | The way back |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 520 | 1,470, for 1,800 | 420 | 675 | 405 | 720, for 1,010 | 300 | 1,320 |

No part is large, and 770 are the tags of three routes. So only fewer rows could give 300e9.

## The table has no rows to spare

[`rows.cpp`](cheaper-insurance/rows.cpp) counts the rows of a table that is never cut. These are thousandths of the first table, for 400,000 firms and 5.2 million accounts that all carry a flow. Ranks are random.

| Round | 0 | 5 | 10 | 11 | 12 | 13 | 15 | 17 | All, in tables |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| **Today's table** | 1,000 | 1,000 | 1,000 | 667 | 444 | 296 | 132 | 59 | 13.0 |
| A tangle whose amounts span 3 bits | 929 | 854 | 539 | 372 | 246 | 158 | 52 | 11 | 10.0 |
| 10 bits | 929 | 859 | 598 | 439 | 305 | 203 | 76 | 20 | 10.4 |
| 30 bits | 929 | 859 | 737 | 625 | **481** | **348** | **169** | **71** | 11.6 |
| The same in blocks of 4,096 rows | 929 | 858 | 671 | 472 | 264 | 125 | 18 | 2 | 10.3 |
| Eight classes of firms, whose debts fall eightfold from each to the next in rank | 929 | 912 | 897 | **892** | **889** | **887** | **875** | **863** | 34.7 |

**We had expected slack, and found two overflows.** The first needs a flow on over 78% of all accounts, where economies with hubs have 9 to 63%. The second was given its ranks, which colluders would have to buy with books of rising lengths. We did not try that on the circuit.

Then we rehearsed 156 economies and attacks of 300 to 14,000 firms, with the descent of 9ec6f04b, and read the secret state after each step.

| | Found |
|---|---|
| Balanced by the descent, or by the first settling | 149 |
| After one or two sweeps; after five; after the second settling; never | 3; 1; 1; 2 |
| The fullest table, once it had begun to shrink | Half, with a giant debt at each firm |
| Spare rounds | At least two in 154. One on a giant tube. **None on a lattice of 13,824 firms and single cents,** where three rows were still open in the last. |

So the rounds and the second cycle stay too.

## What we did not take

| Idea | Why |
|---|---|
| Blocks of 4,096 rows in the late rounds | The table could then halve in each, but a merge has a fourth stage. That nets 4% by calculation. |
| Sorting by the other firm's low bits first, so that each block of a large owner has low and high firms | A wrong guess. What stays unpaired is then not the highest, and a tangle takes 26 to 39 rounds for 21 to 24. |
| Sizes of 48 or 44 bits, for 52 | 3% or 6% by calculation, and more firms' giants would be cut. A pilot's now have the 50 that its books need. |
| No netting, and so no fold, while the table is whole anyway | A tenth by calculation. But netting erases the loops of the paths that are dropped, which would grow. |
| Scaling a piece's flows down until its tree has room | On paper: the share is that of the piece's worst link, so colluders set it for all, and a lattice of cents loses everything. |
| The splitting beside the later sweeps | It would split the flow of the first cycle, which is less balanced. And each opening stops all other work. |
| Keeping a short table's routes for the way back | About 400 of the pilot's trips by calculation, and a second way after a takeover |

## The sort

[`sort.cpp`](cheaper-insurance/sort.cpp) counts comparisons for each of 1.4 million rows. No sort can take fewer than 19.0.

| Levels | 12 | 18 | 22 | 26 |
|---|--:|--:|--:|--:|
| Aiming at buckets of one length, as before | 33.3 | 25.3 | 23.6 | 22.1 |
| **Each bucket by its own length** | 31.8 | 24.8 | 22.7 | 21.2 |
| And samples that follow the cube root | 32.6 | 25.0 | 22.5 | 21.0 |

With 33 levels it takes the 26 comparisons of the join's own sort, which we deleted. Its widest level had 1.08 pairs a row, where the join's had one. Smaller samples brought that to 1.04 in the model: by calculation 80 MB more for a member at full size.

## The join keeps its two shuffles

[A prototype](cheaper-insurance/one-shuffle.patch) shuffles all records at once, and returns the answers along the same route. It counted 89e9 gates for 142e9. But 11e9 of the gain came from a shorter hash, by which an invoice would wait a night once in 900 nights.

- **The join is the night's peak of memory.** A route and its inverse take 120 bytes a row, which is 3.2 GB more all through the sort.
- **The route dies with its committee,** and its tags alone are a step of 6.8e9 gates. So [the buckets](../join/short-steps-in-the-join.md) would have to stay, as a second way after an abort.

The gain would be 2.6% of a night. It is worth another look if a route can give up all but its way back. The patch applies to 3c86571f, given a function `knob` that reads a number from the environment.

## `until-balanced` was slower than `fixed`

We meant to have it stop after the first cycle, and found that it did. But its bound took 14,000 layers in a pilot, and the stop spared 10,500. Asking only whether all firms balance would call a night settled that a failed descent has left nearly empty.

The bound's 240 iterations date from a solver whose prices were poor. Of 42 economies of 2,000 firms, 31 are settled at the first question with them, and the same 31 with none. So they now come before the second question.

The auditor's bound still has them. This is its gap, in some of 24 large or hard nights:

| Iterations | 0 | 48 | 240 |
|---|--:|--:|--:|
| 100,000 firms with 1.5 invoices each | 0.19 | 0.083 | 0.0044 |
| A lattice of cents | 7e-4 | 1e-4 | 9e-5 |
| A sparse graph of 40,000 firms | 1e-6 | 4e-4 | 0.0015 |
| A market beside a wide, fed tube | 0 | 1.7 | 2.5 |

The lesser of the bounds before and after the iterations would be better than either.

## What the splitting cannot save

An early form of the shorter descent left honest firms 2.6% beside 9,000 colluders, whose long, random, one-way net was fed by honest firms at its two ends. The table was never a third full, and all circles closed with three rounds to spare.

The flow had spent the honest invoices on circles through the net, and its imbalance was more than those carried. A path for each cent was then all of it, and nothing uses the freed invoices again.

| Split after | The descent | 2 sweeps | 5 | 11 | 11, without the second settling | 23 |
|---|--:|--:|--:|--:|--:|--:|
| Imbalance, 1e9 cents | 1.6 | 0.59 | 0.35 | 2.7 | 0.58 | 2.0 |
| Honest firms keep | 14% | 53% | 48% | 2.6% | 2.4% | 2.6% |

So the guarantee needs a descent that comes near. Splitting the least unbalanced of a run's flows would soften such a failure, and is not built.
