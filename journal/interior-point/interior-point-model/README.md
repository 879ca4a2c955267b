# An interior-point solver on a spanning tree

These notes and the model came before [the circuit](../the-interior-point-solver.md). The programs that counted gates and checked tours were not kept.

**One method replaces PDHG, cells, tolls, pivots, peeling and polishes, and clears the known rings, giants, tangles and combs. It misses the budget of 1.0e12 gates and 70,000 layers.**

| Schedule | Gates | Layers | Of 125 hard economies, lose over 1e-4 | At 400,000 firms |
|---|---|---|---|---|
| Today | 8.2e12 | 444,000 | | |
| `long` | 2.1e12 | 159,000 | 1 | Every economy tried balances |
| standard | 1.4e12 | 102,000 | 9 | Planes lose 4 to 10% |
| `lean` | 0.98e12 | 65,000 | 48 | A market loses 5%. Unusable. |

Costs are calculated for a market with 5.2 million accounts; 13 million double the gates. At 1 Gbit/s and 20 ms, standard takes about 65 minutes, `long` 100.

**Build `long`.** At 1.7e12, two planes of three still failed. With 1.5 million accounts it costs 1.1e12.

## The method

A solve has 20 *steps*, or 28 in `long`. Each is a rough Newton step on the prices, under a shrinking logarithmic barrier. There is no global step length or typical size for colluders to spoil. `model.h` has the formulas; `model cost` prints schedules.

An account keeps one bit for its nearer bound, and its distance from that bound, the *room*, as a 15-bit float. Sums have 48 bits, and prices 28. Nothing is clipped. Flows start low, from four tightenings of the capacities' logarithms.

1. **Weigh,** in logarithms. An account's *slack* is the size of its gain, with a floor from the schedule. Its *weight* is room over slack, as a power of two. The barrier *pulls* it off its bound, in proportion to the largest rooms at its firms.
2. **Mend the tree,** in most steps. It is nearly a maximum spanning forest by weight. Subtree XORs of random words show the links that a heavier account bypasses. Cut those, and rejoin the pieces by four rounds of Borůvka's method, or twelve at first. In the last round a piece may join only one that came earlier in the old tour, so no tree stays broken.
3. **Probe.** One sum of random numbers down the tree, and four sums up it, estimate how much flow answers a change in each subtree's prices.
4. **Iterate,** 7 to 11 times. Each account wishes for its flow plus weight times gain and pull, within its bounds. Each firm, **and each subtree**, divides its excess by its stiffness and moves its prices, with momentum. Subtree sums are prefix sums along the Euler tour, so prices cross any distance at once. A subtree halves its step if its excess flips and grows, and doubles it while that persists. Its link's gain limits the step.
5. **Move** each account to its last wish, but keep a share of its room.

Then round to cents, and let each link carry its subtree's excess. Eight or twelve of today's sweeps follow. If anything is still out of balance, one splitting makes the flow valid. Keep pair netting as the floor, and the step for rings: the model clears a ring of 20,000 firms, but not one of 100,000.

**Splitting has four changes, which today's solver could also use.** It sorts each line by the far end's rank, ascending. It merges parallel rows. It nets opposite rows first. Its table shrinks by 15% a round. Twenty-four rounds then cost an estimated 0.24e12 gates, where today's cost 1.25e12.

## Cost

`count/` builds the new parts with Gridlock's gate library, on the full-size graph. They have the right operations and widths, but **their outputs were not checked**. Today's `Forest::new` stands in for the tour.

| Part | Gates each | Layers each | Times in standard |
|---|---|---|---|
| Iteration | 2.9e9 | 198 | 163 |
| Move and weigh | 5.6e9 | 263 | 21 |
| Probe | 3.4e9 | 122 | 20 |
| Find weak links | 1.5e9 | 21 | 13 |
| Choose links | 1.9e9 | 189 | 64 |
| Tour | 1.9e9 | 158 | 77 |
| All sweeps (estimated) | 65e9 | 8,200 | 1 |
| Splitting (estimated) | 235e9 | 25,700 | 1 |
| Fixed parts (estimated) | 160e9 | 3,500 | 1 |

For builders:

- **The trusted core needs one new operation:** the tour of a forest whose pieces have been joined, and so re-rooted. It must choose the links itself, from weights that both ends share, or a cycle could leak. Its privacy argument is not written.
- Route the tour straight from the firms' lanes. With `Forest::gather`, an iteration took 281 layers.
- The unit is 2⁻¹⁰ cents unless an account exceeds 2³⁷. Then it follows the largest, which setoffs may show.

## Quality, measured in the model

Losses are shares of OR-Tools' optimum. Today's figures come from the docs, on other seeds. We tuned on other seeds of these kinds, and saw Sarafu.

| Economy | Today | Standard |
|---|---|---|
| Ring between very long bands; three rings in a row | A ring is lost | Under 1e-6 in 8 draws each |
| Band of 600 giants | 18% | Under 1e-6 in 8 |
| Tangle beyond 2⁴⁴ cents, without polish | 58 to 61% | Under 1e-6 in 8 |
| `comb-beside-giants`: honest firms keep | 35 to 91% without polish | 101% or more in 8 |
| River; plane of any amounts; 10,000 firms | 2.4e-4; 2.3e-4 | 0; 6e-9 |
| Sarafu | 3e-8 | 1e-10 |
| 15 awkward shapes, 100 and 2,000 firms | 100.00% cleared | Under 1e-6, but one **6e-4**, which `long` clears |

Under 65 known attacks honest firms kept 99.9% or more, except twice where the result was optimal. Colluders' own circles can stay uncleared: up to 35% of the total (today 28%).

These have 400,000 firms, and one seed, which we saw during development.

| Economy | Standard | `long` |
|---|---|---|
| `market`; `nightly` | 3e-7; 1e-8 | 1e-9; 0 |
| `tiers`; `payments` | 1e-8; 6e-8 | |
| `deep` | **4e-5** | 2e-11 |
| `regions` | **6e-5 to 1e-4,** with 6 or 7 of 8 sweeps | 5e-6 |
| Three planes and a grid | **4 to 10% below `long`** | Balance. Optimum unknown; 44 steps or more added at most 2e-5 on fresh planes. |

**Where it is worse than today.** Standard loses ten times more of `regions` than one plain PDHG solve. A tree is a poor guide in wide meshes, and splitting loses tens to many thousands of times the imbalance that is left.

We wrote seven attacks on this design, and ran each on three economies. Under standard the worst left honest firms **87%** (`wild-sheet`; today's circuit left 104%) and 89% (`dry-band`). Under `long` the worst left 95%. At full size `wild-sheet` left 97%, and `dense-band` 100%. No share is guaranteed.

## What each idea gains

| Standard, without retuning | Of 125, lose over 1e-4 |
|---|---|
| As it is | 9 |
| No tree | 104 |
| Tree mended only at the start and end | 101 |
| No probe | 34 |
| No halving and doubling | 19 |
| 40-bit sums, for about 5% fewer gates | 9 |

Netting opposite rows took a full-size plane's loss in splitting from 29% to 4%, with two more rounds and no shrinking.

## What failed

| Idea | Outcome |
|---|---|
| Sifting once to three or four accounts a firm, by weight | `regions` lost 7e-4 or more. We estimate that it saves only a fifth. Repricing was not tried. |
| Wishes that may pass the bounds | Prices run away in dead ends |
| Starting at half of each capacity | Rings between bands collapse with the bands |
| A smaller table for splitting | Dropped rows cost a market 11% |
| A bound from the prices | About 0.3% loose on a market, over 10% on `nightly` |

A separate table for the trouble was not built.

For 8 to 60 firms, the schedule `tiny` takes an estimated 35,000 layers. The worst of 90 economies lost 5e-5.
