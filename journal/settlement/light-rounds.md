# Light rounds of splitting

10 January 2027.

## The problem

The splitting is a fifth of a full-size night, and its result almost never counts. We looked for another design with its guarantee, at a third of its cost. **We found none.**
What we built takes 15% fewer gates.

Gates and trips are counted by `examples/costs.rs`, on a padded `market` of 400,000 firms or of 2,000 (the *pilot*). The change was not timed on servers. Before it, a full-size night on five machines spent 654 of its 3,830 s in the splitting, and its long steps took 6 to 11 ms for each MB that a member sent.
Rows and paths are from plaintext models of made-up flows, in thousandths of the first table.

## What it guarantees

1. The result is valid for **any** flow, without a check and without an opened bit.
2. It gives up one path for each cent of imbalance, and keeps all circles that close in time. So colluders who keep their own part from balancing cost honest firms only what those paths carry.
3. Point 2 holds while the table has room. It has, for a tangle of all firms, for any mesh, and for colluders who have most accounts, balanced or not.

The splitting's own tests pin each of these. In whole nights it is reached by long tubes, wide tied bands and lattices of single cents.

## Where the rows go

A round joins each firm's arcs to higher ranks, and makes as many rows as it was given. Rows go only when two come to join the same firms. In a tangle that takes until about √(2*m*) firms are left.
A round removes a third of the volume if amounts differ widely, and could at best remove half. So ten of thirteen tables only rewire, and their netting finds next to nothing.

## What we built

Those rounds now net nothing. The first netting then finds all that the others would have found.

| Change, by itself | Full size, 1e9 gates | Pilot, MB |
|---|--:|--:|
| Before | 436 | 543 |
| Light rounds until the table shrinks | 352 | 478 |
| The outside joins a round sooner, and long tables then have blocks of 4,096 | 364 | 485 |
| A fourteenth more rows once the table shrinks | 369 | 492 |

Trips fell from 30,400 to 28,200, and in the pilot from 4,895 to 4,770. These are a row's gates at full size:

| | Shuffle | Sort | Net, or weigh the lines | Fold | Lay | Merge | Cut | The way back |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| With netting | 520 | 1,440 | 420 | 675 | 405 | 720 | 300 | 1,320 |
| Light | 510 | 1,030 | 210 | 590 | 255 | 640 | 250 | 765 |

A light round has 40 bits an arc for 52, since nothing is added up. It has no rows for the outside, which are 7%. And it sorts by the other firm's distance from the top in floating point, which is 6 bits for 20.

**The rough order must be fine among the hubs.** After six or seven light rounds, a cent of imbalance in a market drops so many accounts, as a multiple of what it did. The first three are single draws, and the others means of ten.

| Order | None | The top 2 bits, and one more in every second round | The top 4, likewise | Exact | **Exponent and one bit** | And three |
|---|--:|--:|--:|--:|--:|--:|
| Path | 2.5 | 2.7 | 1.9 | 1.07 | **1.00** | 0.97 |

On six kinds of flow among 2,000 firms, in 30 draws each, paths were 0.67 to 1.06 times as long as before if one arc in 300 was short. They were 0.87 to 1.21 times as long if nearly all firms were out of balance.
We also rehearsed 14 economies and attacks without any sweeps, in the first form. Two fell back on the splitting, and left honest firms 96.1% for 84.9%, and 101.07% for 101.01%.
With sweeps and a fresh seed each, `tools/quality.py` lost at most 1.4e-6 on its 18 shapes, and left honest firms all of their share under 66 of its 67 attacks on `nightly`. Under [`dense-fed-net`](../checks/attacks-on-the-shorter-descent.md) they kept 24%, for 8.5% before.

**Our first form had an overflow, which no test saw.** The outside joined in the last whole round. But arcs from firms that only pay to firms that are only paid need two rounds: one joins them to the outside's, and the next nets them.
Beside 2,000 such colluders, honest firms kept 69%. And only an owner's last block has its arc from the outside, so a long book lost 256 rows a round. It used to have eleven rounds for that. Both have tests now.

| 400,000 firms and 5.2 million accounts, all with a flow | Round 10 | 11 | 12 | 13 | 15 |
|---|--:|--:|--:|--:|--:|
| The table before | 1,000 | 667 | 444 | 296 | 132 |
| A tangle whose amounts span 30 bits, before | 756 | 647 | **502** | **365** | **177** |
| The table now | 1,000 | 714 | 476 | 317 | 141 |
| That tangle now | 914 | 701 | **479** | 248 | 39 |
| 2,500 firms that only pay, with blocks of 512 | 929 | **816** | **702** | **587** | **358** |
| The same with blocks of 4,096 | 929 | 237 | 40 | 4 | 0 |

So the [first known overflow](cheaper-insurance.md#the-table-has-no-rows-to-spare) now needs a flow on 99% of the accounts, for 75%. The second stays: if amounts fall steeply as books grow longer, each class of books needs its own rounds.
So does a graph that is a few permutations of very different sizes, which we had not tried before. Ranks that ignore the books would mend the second, but a market's circles would no longer close among its hubs.

## What failed

The code is in [`light-rounds/`](light-rounds). *Tables* are the rows of all rounds, for amounts that span 3 bits and 30.

| Idea | Result |
|---|---|
| Pair arcs by a place that is unrelated to the rank, so that they grow short and meet sooner. Five such orders. | 9.6 to 10.8 tables for 7.8, and 10.6 to 11.8 for 9.3, with twice the rounds. Lines of different lengths shift against each other. |
| Pair within cells of firms, which parts the graph. Five schedules, with and without a line for each cell. | At best 8.7 for 9.3, and 10.8 for 10.9. Rows fall two rounds sooner, but what a cell leaves unpaired is a new tangle. |
| Deal 4,096 sorted rows to blocks of 512 in chunks, which costs no gates | 12.0 to 12.7 for 10.9. A long block helps because it balances better, and not by its range. |
| Mirror the leaving line by the sort's key, so that a butterfly can replace the fold's route | The lowest arcs stay unpaired at half of the owners, and the tangle lags 0.7 rounds. Shifting one line to prevent that costs what the route does. |
| The outside from the first round, without netting | Paths 1.4 to 1.9 times as long, and 52 bits again |
| The outside at the lowest place of a line, in its first round | No difference |
| A shorter table if the books' lengths rule out a tangle | In `market`, a tangle with at most 64 accounts a side could still have 80% of all rows. |

These failed on paper.

| Idea | Why |
|---|---|
| A small table for the imbalance alone, with the rest contracted along the tree | A link can stand for its two firms only if its room exceeds what will pass. Colluders choose that, and one full link leaves the flow invalid, with nothing behind it. |
| Lower flows from surplus to shortfall, and finish on a short table | On a tube the imbalance stays, and its support is the whole tube. |
| Replace a firm's star by a path through its neighbours, which is one running sum | It is right without directions. Here a dropped path could then raise a flow. |
| One table for each bit of the amounts. Equal amounts take 1.9 tables. | Forty of those |
| Compare four bits in two gates, by sums of products | Half the sort's gates, for four times its products and its memory |
| Merge by opened comparisons within blocks | 4% fewer gates, for 300 more layers a round |
| Fewer levels in the sort | At 0.15 to 0.3 s a level and 1.5 s for 1e9 gates, as measured on five machines, 18 to 33 levels cost the same. |

## What stands in the way

**The splitting** needs log₁.₅ of the firms over √(2*m*) rounds of all rows, and each has a sort and three routes. Their tags alone are 770 gates a row, or 18% of a light round.

**The join** is unchanged. Half of it is 26 comparisons of 98 bits for each slot. Two sorts in turn, by shorter hashes, need 86 bits on average for today's chance of a collision, and a search for each pivot's match costs the rest.
[One shuffle](cheaper-insurance.md#the-join-keeps-its-two-shuffles) still needs more memory.

**The sweeps** are unchanged. Of a sweep's 6.4e9 gates, by calculation 1.2e9 bring the links' new flows to both ends of their accounts, and no other part but the flood and the tour is over 0.5e9. We did not try fewer, since the descent was changing.
