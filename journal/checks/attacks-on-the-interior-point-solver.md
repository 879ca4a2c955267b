# Attacks on the interior-point solver

A model that wrote none of the solver read it for levers, and wrote attacks as invoices alone. The limit is that honest firms keep 99% of the least that an exact optimum leaves them, in each of 8 draws.
Colluders book what they like among themselves, and honest firms confirm only ordinary amounts. All figures are from `gridlock rehearse` on the default schedule, against OR-Tools, with 20 to 4,000 honest firms.
There were about 400 runs, while the solver was being changed. So most attacks had one to four draws, and none was run at full size. Names in `code` are in `tools/attacks.py`.

## What won

| Attack | Honest firms kept | Cause | Since |
|---|---|---|---|
| `equal-giants`: 3,000 colluders without any tie owe each other equal giant sums | 19 to 20% in 4 of 4 | The solver lost 5e-9 of those, so the run took pair netting alone. | [Mended](../guarantees/the-floor.md): 100% |
| `giant-tube`: 1,000 layers of 3, one way, each member with ordinary ties | 21 to 34% of a market of 300, in 4 of 4. f74d5809 left 98%. | The descent ended far from balance, and the sweeps failed. | 100% in 2 of 2, after a stronger descent |
| `fed-tube`: the same with only 200 ties, at its two ends | 81% | Likewise | 100% in one draw |
| `wide-fed-tube`: 150 layers of 20 | 33% | Likewise | 100% |
| `tube-with-debts-back`: 1,500 layers of 2, with 5% of the debts reversed | 12 to 22% in 3 of 4, even after that | Its large pairs may also have met the first mend of the floor. | 99.9% or more in 4 of 4 |
| `long-tube`: the same with 5,000 layers | 91% in 1 of 2 | The sweeps failed. | **Open:** 95.2% in 1 of 4, with 32 steps of 11 iterations. With 9,000 layers, 79% in 1 of 2. |

The tubes are one family. Of the first 60 random shapes with 3,000 colluders, 7 won. All had debts that reach 2²⁷ cents or more, far above what their ties let circulate. No hub won, and no band of debts under 2²⁰.
Each stronger descent moved the length at which they win, and none removed it. So expect longer tubes to win in larger nights.

**A failed descent is costly, because the splitting keeps only circles that are there.** The optimum sends as much as it can through the market and along the tube, since each cent gains the tube's length.
So we think that a flow which is on its way there has few honest circles left. Honest firms then kept little more than pair netting.

## Honest economies

| Economy, of 4,000 firms unless it says otherwise | Lost at first | Now | f74d5809 |
|---|---|---|---|
| Neighbours who trade both ways, with a median debt of 5e8 cents, from 100 firms on | 9 to 15%, through the first mend of the floor | 0 | |
| A supply chain in which each owes 3 of the next 6, with 24 long debts back | 1.8e-3 | 0 | 4.6e-2 |
| The same with 6 of the next 6, 7 debts back and a median of 5e8 cents | 2e-2, and 90% at one time | **Open:** 2.8e-3 in 1 of 4, else at most 2e-7. With 12,000 firms, over 1e-3 in 1 of 8. | 19% |
| The first chain, with debts of about 3 cents | 88% | **Open:** 5.5e-3 | 0 |
| A lattice in three dimensions, with debts of 1 cent | 4e-3 | **Open:** 1e-2 | 0 |
| Towns in a ring, franchises, five banks, tori, and a pipeline of large firms beside a market, at several scales | At most 1.6e-4 | Not run again | |

The two with tiny debts were last run before the descent got its 32 steps. Since then a lattice of 1,728 firms has lost 5e-3. We think that their cause is the rounding of each flow to a whole cent, which leaves imbalance at most firms.

## What failed

Each of these left honest firms 99.5% or more.

- **Closed meshes, hubs and one-way bands of giants without ties,** with amounts over as many as 40 bits. Unconnected firms do not meet in the descent.
- **Five accounts beyond 2⁵³ cents,** in a ring. The descent clips them, and the rings clear the rest.
- **Six forms of `small-pairs`:** pairs just under the size at which the floor nets them for certain. The solver was exact on them.
- **Tubes of width 1.** The tree holds them whole.
- **Filling the splitting's table** with 100,000 accounts of giants. It needs the sweeps to fail, and we found no way to make them fail reliably without ties. So the shrinking tables are hardly tested by this.
- **45 of 50 random shapes in nights of up to 128 firms.** The other five could not be generated or scored.

Padding, tubes long enough to wrap prices, and colluders who force the floor's doubt on honest firms with large two-way debts were not tried.

**Since then.** The cases marked open were [traced to the tree and to rounding](../interior-point/a-shorter-descent.md), and mended. `crates/clearing/tests/clearing/bands.rs` has their tests.
