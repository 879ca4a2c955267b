# Short steps in the join and the final check

**The problem.** Two liars can spoil 20 committees, and each loses the step that it was in. They choose the longest. That was the join's shuffle: 15.5e9 gates, and 38 s near by [an earlier measurement](../committees/twenty-committees.md).
Twenty of those are over a third of a night. The way back, the accounts, the distribution and the final check had 7e9 to 16e9 gates each. And every checkpoint of the sort held 130 MB of public order.

## The shuffle

| Option | Why or why not |
|---|---|
| Keep a route, and send a few columns in each step | A new committee must set the route up again, which is 8.6e9 gates. |
| Buckets by the key's hash, and a whole sort-join in each | Nothing is shuffled twice on the way back to its bucket. But eight sorts take 24,000 layers, not 3,000. And the hash is only pairwise independent, so hostile books could overflow a bucket in about one night of 200, by Chebyshev's bound. |
| Sort each block, and merge by a network | About three times the join's gates. |
| Random buckets with public counts for each block, and no dummies | The counts test a guess about which blocks hold matching records. |
| **Random buckets, with dummies** | Exact, whatever the books hold. The same code brings the answers back. |

**A mistake that we found before building it.** Each block first drew its buckets when it was dealt. A run that is resumed from a checkpoint in the middle would keep the first blocks' buckets and draw the others anew.
If the first attempt had already begun to sort, the ranks that stayed in their buckets would be those of the first blocks. So all buckets, and the coin of the fingerprints, are drawn in one step.

## The other steps

Everything else works within one book. The books go in slices, each book to the shortest slice so far, so that slices do not depend on the lanes and still load them evenly.
The sort stores each level's outcomes as a part of the state, 3.3 MB at most, and a resumed run opens them again.

## Counted

A `market` of 400,000 firms and 12 million invoices, with 8 slots a side at least, in 20 lanes: 26.4 million slots in seven slices and eight buckets.

| Step | Times | Gates | Layers | State changed |
|---|--:|--:|--:|--:|
| Read the input | 1 | 0.4e9 | 9 | 561 MB |
| Check a slice's order, make its records, and deal them | 7 | 2.9e9 | 88 | 93 MB |
| Mix a bucket | 8 | 2.0e9 | 20 | 79 MB, and 634 after the last |
| A level of the sort | 37 | up to 2.6e9 | up to 112 | 3 MB |
| Match a block, and deal its answers | 7 | 2.1e9 | 64 | 61 MB |
| Mix a bucket of answers | 8 | 1.3e9 | 20 | 53 MB, and 423 after the last |
| Add up a slice's accounts | 7 | 1.1e9 | 75 | 8 MB |

**What is left.** Three steps still write over 400 MB. The last mix writes the whole table again, only so that the sort can pick from one table. Picking from the buckets would spare that, and [now does](at-the-links-rate.md).
The first step's names could be read from the books slice by slice.
