# A bound that tells a good night from a bad one

**The problem.** The auditor learns the total and an upper bound on the optimum. On a grid of 2,025 firms a run lost 0.05% and the bound was 4.8% above it. With adaptive steps it got worse:
the table's first column. Such a bound cannot tell a cooperative whether its schedule is too short. We wanted 0.5% wherever the loss is under 0.1%.

The bound is weak duality, so any prices give a true one. We dumped the circuit's flow and prices, and tried ways of improving the prices in floating point. Each figure is the bound over the optimum, less 1.

| | Grid, side 25 | Grid, side 45 | `deep` | `nightly` | Sarafu | 1.5 invoices a firm |
|---|---|---|---|---|---|---|
| *The flow's loss* | *2e-5* | *1e-3* | *1e-4* | *4e-9* | *4e-5* | *5e-4* |
| The solver's prices, rounded in the best of 8 ways | 6e-2 | 1e-1 | 5e-2 | 6e-3 | 2e-2 | 2e-1 |
| Then 40 passes in which each firm takes its best step | 2e-2 | 3e-2 | 3e-2 | 2e-4 | 3e-3 | 1e-1 |
| 128 passes of Bellman-Ford on the wide residual arcs, best threshold | 1e-4 | 2e-1 | 6e-1 | 2e-8 | 8e-2 | 2e-2 |
| Prices from a maximum spanning tree of the free arcs | 1e-3 | 4e-2 | 3e-4 | 2e-5 | 3e-4 | 4e-2 |
| **Plain PDHG from the result**, 100 iterations | 6e-4 | 5e-3 | 1e-4 | 0 | 3e-4 | 6e-3 |
| The same, 400 iterations | 3e-6 | 5e-4 | 1e-8 | 0 | 2e-4 | 5e-6 |

**Wrong guesses.** We expected Bellman-Ford to win, as it sends one bit a pass. But a flow that loses 1e-4 of a large total still has negative cycles of ordinary width, and one such cycle drags every price down for ever.
The spanning tree would have needed Borůvka's algorithm as a circuit. And we first dismissed PDHG, because our model diverged: we had forgotten that each account pulls on two firms.

**Why PDHG works the second time.** The solver shrinks its steps to make the flow exact, and its prices then drift by whole levels across a plane. Rounding turns that drift into walls, which no single firm can move.
Started from a flow that is already good, with steps that stay large, the prices settle, and their average is close to whole numbers. The flow is thrown away. Each account works in a unit of its own
capacity, so there is no common scale, no clipping and no table of epochs. Twice the textbook's step for prices was better on every case (2e-3 became 1e-4 on the small grid). A slower average, a pull towards it,
other steps for the flows, and a few of the firms' best steps afterwards each gained less than a factor of two, or lost.

**Long rings** need a level for each firm on them, and no few iterations find that. But tightening is a recurrence along a ring, which [pointer jumping](long-rings.md) can finish. After it a ring's capacities are
all but its least debt, and need no prices. On twenty rings of a hundred the bound is now 0.02% above the optimum, where it was 24%.

**As built**, with 160 iterations, on 4,000 to 10,000 firms:

| | Loss | Bound |
|---|---|---|
| market, tiers, wild, payments, uniform, `nightly`, `circle`, giants, rings of 200 and 3,000 | under 1e-7 | under 1e-4 |
| Sarafu | 3e-5 | 2e-4 |
| 1.5 invoices a firm | 1e-5 | 3e-4 |
| Towns in a line | 4e-4 | 7e-4 |
| Four grids of side 45, and a plane | 7e-6 to 5e-5 | 6e-4 to 3.2e-3 |
| The worst that we saw: one of those grids, under an earlier schedule | 9e-5 | **6.9e-3** |

That last one missed the aim, so cooperatives of up to 8,192 firms now get 240 iterations. Four fresh grids then had 4e-4 to 2.3e-3. Market at 400,000 firms, with 48, has a bound 1.1e-5 above its result.

**The price** is paid only where the charter names an auditor: 11,400 ANDs an invoice and 7,200 layers at 400,000 firms, about five minutes on far links. The old bound took 1,700 and 800.
It could be computed after the result is published, and is not.

**What it cannot do.** It starts from the result, so on a night that lost much it may be loose too: 3 times the optimum under a colluders' ladder. A large gap means a bad night or a hard one, and a small gap is a proof.
