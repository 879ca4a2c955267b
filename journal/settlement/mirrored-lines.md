# Mirrored lines, and a table that colluders cannot steer

**The problem.** On a full-size night the splitting took 523 s of 2,400, with 304e9 gates and 15,000 layers, in steps of up to 26 s. The sweeps took 176 s more. And the length of the splitting's table rested on a few measured shapes.
We wanted a proof for the table, half the cost, and no step over 3e9 gates.

**The result** is in [the solver's README](../../crates/solver/README.md#splitting). We found two ways to overflow the table and closed both, but **we have no proof.** **We also missed the costs.** Seconds on real servers were not measured for this change alone.

| | Gates before | Now | Layers before | Now |
|---|--:|--:|--:|--:|
| Splitting, in a full-size market | 304e9 | 200e9 | 15,100 | 14,600 |
| The sweeps there, with the steps around them | 108e9 | 104e9 | 8,900 | 8,500 |
| The longest step of the splitting | 12.7e9 | 3.2e9 | 456 | 320 |
| Splitting, in a market of 100 firms | 0.36e9 | 0.41e9 | | |

Unless it says otherwise, a figure for rows or quality is one run of a plaintext model in C++, on made-up flows or on flows saved after earlier descents. Rows are given as a share of the accounts. Costs are counted.

## Two overflows

| Colluders' flow | Rows left before, in rounds 10 and 20 | The old table | Now |
|---|---|---|---|
| A band of 80 layers of 500 firms. Mutual debts make their volumes double from layer to layer. | 0.49 and 0.15 | 0.56 and 0.03 | 0.01 and 0 |
| 13,000 firms, of which half only pay and half are only paid | 1 and 1 | 0.32 and 0.02 | 0 after round 6 |

The table cuts off its lowest owners first, and those were the honest firms.

- **Ranks followed volume,** and a round takes out only the firms that are lower than their neighbours. So colluders could build a staircase. Now ranks follow the books' public lengths, the places in the tree and coins.
  A staircase of lengths costs twice the accounts for every few steps. On the 20 to 40 of 238 saved flows that the sweeps left unbalanced, the loss in splitting was 0.74 to 0.82 of what it had been, with the mirrored lines below. Single flows go either way: on one of `drawn-long`, honest firms lose 5.6% for 4.6%, in the mean of 24 draws.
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

What was left is [now mended](../bugs/long-books-shortened-the-table.md): colluders' long books could pass for the hubs of an economy that has none.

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

**A wrong guess.** Most thin shapes close about two rounds sooner, so we took two or three off the schedule. But the flow of a lattice of single cents is a few very long circles, with nothing to mirror.
With 26 rounds one of 32,768 firms lost 30%, and with 29 nothing. The rounds are back.

## The table

Tangles now shrink sooner, and the colluders' tangle is one for each length of book. Of the other accounts, three quarters may carry a flow. So a full-size market has about 30 million rows in all rounds, for 44 million.

Seven kinds of full-size economy with hubs had a flow on 9 to 63% of their accounts, and filled at most half of those rows. By calculation the old table held a market with a flow on 88% of its payables, and the new one holds about four fifths. That margin is what the gain cost.

## Why the splitting was slow for its bytes

Its sorts took 0.94 s of processor time for 1e9 gates, and its other steps 0.55 to 0.8. We did not profile them, but found two causes in the code. After each level, one thread sorted all rows by their outcomes, and every comparison transposed its pivot anew.
Now buckets are placed by counting, side by side, and a pivot is transposed once. The rows beyond the cut are not sorted at all. A resumed run used to sort every stored order again on the way back, for up to 0.13e12 gates.
Orders are now in a [vault](../../docs/graph.md#the-vault), which also lets a sort or a series of pointer jumps span steps.

| Not taken | Why |
|---|---|
| A radix sort | By calculation 850 gates for six bits of a key, so 2,600 for the owner alone, where comparisons take 1,900 for the whole key |
| Other sizes of samples and levels | Ten settings were within 4% of each other. |
| A short key for the other firm | It saves about 180 gates a row, and parts some parallel arcs. |
| Keeping each route for the way back | 300 gates a row and 17 layers a round, for gigabytes of permutations |

## The sweeps

We hoped to halve their number. After the descent of `a90c7f3c`, all of 72 hard rehearsals balanced within four sweeps and the second settling. After a cheaper descent, 4 of 24 did not. So they stay.
In the model, on 35 hard flows from weaker descents, in four draws each:

| | Runs of 140 in which honest firms keep under 99% |
|---|---|
| Before | 27 |
| With the new splitting | 30 |
| **And one sum over subtrees in a push, for two.** That saves about 0.45e9 gates and 75 layers a sweep. | 27 |
| Pushes of both signs along the same forest | 29 |
| 4 and 4 sweeps, for 5 and 6 | 41 |
| 4 and 2 | 39 |

- **The last two floods of a large night are twice as long.** On lattices of single cents, 3 of 36 runs in the model had kept one cent out of reach, and now none does. Fewer but longer floods throughout were worse under attack.
- **A weight in the mend for accounts that lose nothing** gained nothing.
- **Updating the accounts once a cycle** would save 8% by calculation, and keep six forests. Rounded rooms would save more, but leave the last cents stuck. Neither was built.

## One fresh draw fails

`tools/quality.py --economies nightly/drawn-long --firms 1000 --seeds 932` leaves honest firms 95.9%, where `a90c7f3c` left them 99.7%. The sweeps fail in both. The other seeds from 931 to 938 give 100% or more.
The descent changed meanwhile too. On its flow, before its last tuning, the model's old settlement loses 4.6% and the new one 5.6%. Longer floods and a second sum in each push changed nothing.
