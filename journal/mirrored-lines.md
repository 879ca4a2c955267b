# Mirrored lines, and a table that colluders cannot steer

**The problem.** On a full-size night the splitting took 523 s of 2,400, with 304e9 gates and 15,000 layers, in steps of up to 26 s. The sweeps took 176 s more. And the length of the splitting's table rested on a few measured shapes.
We wanted a proof for the table, half the cost, and no step over 3e9 gates.

**The result** is in [the solver's README](../crates/solver/README.md#splitting). We found two ways to overflow the table and closed both, but **we have no proof.** The splitting's layers hardly fell.
Unless it says otherwise, a figure for rows or quality is one run of a plaintext model in C++, on made-up flows or on flows saved after earlier descents. Rows are given as a share of the accounts. Costs are counted.

## Two overflows

| Colluders' flow | Rows left before, in rounds 10 and 20 | The old table | Now |
|---|---|---|---|
| A band of 80 layers of 500 firms. Mutual debts make their volumes double from layer to layer. | 0.49 and 0.15 | 0.56 and 0.03 | 0.01 and 0 |
| 13,000 firms, of which half only pay and half are only paid | 1 and 1 | 0.32 and 0.02 | 0 after round 6 |

The table cuts off its lowest owners first, and those were the honest firms.

- **Ranks followed volume,** and a round takes out only the firms that are lower than their neighbours. So colluders could build a staircase. Now ranks follow the books' public lengths, the places in the tree and coins.
  A staircase of lengths costs twice the accounts for every few steps. On about 240 saved flows, the loss in splitting was 0.74 to 0.82 of what it had been, with the mirrored lines below. One draw of `wrap`, which failed before too, fell from 0.84 to 0.78 for honest firms.
- **A firm that does not balance kept its rows for ever.** We had only measured flows that nearly balance. Now each imbalance is an arc to or from an imaginary firm.

| The imaginary firm | Loss in splitting, over the old design's | Rows of a random flow in round 10 |
|---|---|---|
| None | 0.74 to 0.82 | 0.95 |
| One source and one sink | 1.3 to 1.6. A surplus and a shortfall pass each other. | 0 |
| **One firm, which is netted like any other, and whose arcs are dropped whole** | 0.76 to 0.92 | 0.004 |
| The same, but it takes the lowest place on a line | 0.49 to 0.63 | 0.08 |

## Why there is no proof

No round makes more rows than it is given, so a table that never shrinks cannot overflow. That holds up to 2,048 rows. At full size it would cost about 1e12 gates. We tried three other ways on paper.

- **Random ranks.** With fresh ranks in each round, a third of the volume is joined on average, whatever the graph. But that shrinks amounts, and not rows. With fixed ranks the pairing depends on them, and we lost the independence.
- **Room for all of the colluders' accounts in every round.** That is about 0.5e12 gates, and still assumes how fast the honest rows shrink.
- **Credit.** Each account brings one unit, netted rows pool theirs, and the poorest rows are cut. Then a row with enough credit provably stays. But a dropped row takes a path of hundreds of accounts with it,
  so this protects nobody from colluders with ordinary ties. It also needs a selection in each round.

What is left is a [known issue](../docs/balancing.md#limits): colluders' long books can pass for the hubs of an economy that has none.

## Mirrored lines

Both lines used to be in the order of their other ends. That joins low firms to low firms, which climb slowly. With one line reversed, nearly every piece gets a hub at one end.

| Pairing | Rows of all rounds: market of 400,000 firms | Tangle of 40,000 | Loss of a balanced plane of 400,000, after 29 rounds |
|---|---|---|---|
| As before | 3.46 | 11.0 | 6.6e-3 |
| The same, with ranks by lengths alone, as in all lines below | 3.33 | 11.0 | 1.2e-2 |
| The shorter line in random order | 2.91 | 9.2 | 5.5e-4 |
| The shorter line rotated by half | 2.78 | 8.4 | |
| The shorter line by size | 2.64 | 8.6 | |
| **The shorter line reversed** | **2.61** | **8.2** | **1.6e-5** |
| The same in blocks of 64 rows, or in none | 3.51; 2.47 | 11.3; 7.5 | |
| The entering and the leaving line reversed in turn | 2.86 | 8.7 | |
| Reversed by the sort's key in every second round, which then nets no opposite arcs | 3.06 | 10.6 | |

**What stays unmatched must be the highest arcs.** With the lowest, a tangle still had 44% of its rows after 28 rounds.

The sort cannot reverse a line, since opposite arcs must lie together. A network of switches needs three tracks, by calculation 930 more gates and 10,000 more products a row. So we *fold* each block along a secret route.
That replaced two stages of the merge and one of the two sums along the lines. The rows' origins go along, so the way back still has one route. A row costs about what it did, and a round has about 30 more layers.

Thin shapes close about two rounds sooner, and we took two or three off the schedule. Of about 180 saved flows, 10 had needed more rounds than the old formula gave, and 4 need more than the new. A plane now loses 3.9e-3 in its 26.

## The table

| | Rows of all rounds, for a full-size market, calculated |
|---|---|
| Before | 8.6 |
| Tangles shrink sooner, and the colluders' tangle is one for each length of book | 5.6 |
| **And only three quarters of the other accounts carry a flow** | **4.9** |

Seven kinds of full-size economy with hubs had a flow on 9 to 63% of their accounts, and used 0.5 to 2.8. The old table held a market with a flow on 88% of its payables, and the new one holds 78%. That margin is what the gain cost.

## Why the splitting was slow for its bytes

Its sorts took 0.94 s of processor time for 1e9 gates, and its other steps 0.55 to 0.8. After each level, one thread sorted all rows by their outcomes, and every comparison transposed its pivot anew.
Now buckets are placed by counting, side by side, and a pivot is transposed once. The rows beyond the cut are not sorted at all. A resumed run used to sort every stored order again on the way back, for up to 0.13e12 gates.
Orders are now in a [vault](../docs/graph.md#the-vault), which also lets a sort or a series of pointer jumps span steps.

| Not taken | Why |
|---|---|
| A radix sort | By calculation 850 gates for six bits of a key, so 2,600 for the owner alone, where comparisons take 1,900 for the whole key |
| Other sizes of samples and levels | Ten settings were within 4% of each other. |
| A short key for the other firm | It saves about 180 gates a row, and parts some parallel arcs. |
| Keeping each route for the way back | 300 gates a row and 17 layers a round, for gigabytes of permutations |

