# Cheaper and shorter steps around the solver

**The problem.** At full scale reading and the join took 183 s, and the join's last step alone 90 s, which is what a failure then threw away.
We counted each step's gates, and profiled five members on one machine. All figures are counted ANDs an invoice for market at 40,000 firms, seed 1.

| Step | Before | After | |
|---|---|---|---|
| Reading | 84 | 0 | Only standing books subtract a setoff |
| Names and shuffle | 1,767 | 1,745 | |
| Sort, about 33 steps | 3,560 | 3,600 | 200 layers fewer |
| Twins go back | 3,710 | 1,041 | Only payables need a payload, and it need not be masked |
| Merging accounts | in the above | 1,021 | See below |
| Pairing off the unlinked | in the above | 539 | Three temporary routes, not four: the graph's own gives the way back |
| Chains, tightening, survey | 2,279 | 897, 853, 618 | Now three steps, with the graph's routes and [the giants](../former-solvers/giants.md) |
| Fallback | 1,206 | 701 | See below |
| Distribution, final check | 2,432 | 1,192, 375 | See below |
| In all | 15,040 | 12,580 | The longest step falls from 3,710 to 1,745 |

**We aimed at half and missed it by far.** The shuffle, the sort and the way back are 6,400, and we found nothing safe that cuts them.

## What changed

**Compaction in base four.** A choice among four is one sum of products, so two stages of the network cost one gate. And if *every* slot moves to its account's number, only slots
of one account ever meet. So the network run backward gives an account's value to all its slots, and the masks and the second scan that did this are gone.

**Neighbours know.** A slot is set off whole exactly if the waterline reaches the next slot of its account, which saves a 54-bit comparison. The running sum up to a slot is the sum before the next.

**Floods run downstream only.** A set that no flow leaves, and that holds all the imbalance or none, takes in no flow. That halves the fallback's floods. Seven passes in
eight use the three-layer OR that may miss a firm, and the last is exact, so "at rest" is still certain. The mainland's floods run on capacities, which need not balance, and stay two-way.

**Memory.** The last step held the shuffled table, two copies of it in sorted order, and then a route of 26 million rows beside the table. It now picks one copy and frees the table first.
A level of the sort picks each pivot once, and a narrow level compares by a tree.

## A second night

If every book stands, a night costs 84 more. A book that ignores a published run has to catch up, and that had never been counted:

| Books one run behind | Before | After | Layers | Peak of a rehearsal |
|---|---|---|---|---|
| A tenth | 1,559 | 982 | 3,766, then 2,930 | the same |
| All | 13,609 | 8,371 | 4,220, then 10,126 | 742 MB, then 427 (a first night: 400) |

One sort of all those slots was twice the join, in memory too. But a slot can only meet one in the same firm's old book, and the books' sizes are public. So we open each shuffled row's book, and
sort within it: about 8 comparisons a record in place of 22. The firms go in batches of half the join's size, sorted by size so that only one batch is deep. That bounds the memory, and costs layers.

A merging network within each book would need no shuffle and no opening, at about 1,400 ANDs a record against 1,950 (estimate). It is a second mechanism, and we did not build it.

## Considered and refused (estimates)

| Idea | Why not |
|---|---|
| Compare fewer key bits at the sort's first levels, where pivots are few | Saves 470, but makes a tie, the one event that leaks, 1.7 times as likely |
| Skip the top bits, which a small bucket's keys share | Needs keys that are truly uniform. Ours are only pairwise independent, so failure would depend on the input. |
| Comparisons by sums of products | Two bits cost three gates, where the ripple costs two. One-hot digits halve the gates for seven times the products. ([There is a better way](../circuit/fewer-gates.md#comparing-in-fewer-layers-for-no-more-gates) to save layers.) |
| Sort by pair and then by reference, and solve in sorted order | No compaction and no early way back, but keys of about 126 bits |
| Cut the names off from the shuffle, as a step | A checkpoint between them would have to seal all the books. The shuffle itself cannot be cut, as its keys die with the committee. |

**A wrong guess.** We expected serial work. The stepping thread had about a twentieth of the CPU. The top of the profile was the kernel clearing fresh pages (16%) and picking rows (10%).

## Testing the ways that only large runs take

Shorter steps left two holes. Only runs of millions of accounts end a step within a tide of the settlement, so no test did. And the
committee's privacy test picked its steps by count, so it silently covered less. It now picks them by what they do.

The thresholds are together in `sizes.rs`. A test sets them to their least on 40 firms, resumes from a checkpoint before every step,
and compares every secret with that of an uncut run. Its first version passed even when we made a paused tide forget its slopes:
so small an economy has all but settled before the first long tide. A second case, with a short descent and long tides, fails on that.
