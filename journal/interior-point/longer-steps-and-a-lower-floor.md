# Longer steps for prices, and a lower floor under the slacks

**The problem.** [The longer descent](a-longer-descent.md) still failed on circles of 100,000 firms or more, and on nights of 17 to 512 firms with giants. We expected to pay with more iterations and steps. Neither helped, and each fault had a cause of its own.
That page explains *model*, *circuit*, *coins* and "40 × 12".

## Long circles

In `two` and `even` each firm owes the next two, in amounts over three orders of magnitude or within one. In `band` it owes two of the next four. These are the circuit's losses against the best total seen, with coins 1.

| Firms | Iterations | `two` | `even` | `band` |
|--:|--:|--:|--:|--:|
| 100,000 | 12 | 3.7e-3 | 5e-9 | 5e-8 |
| | 18 | 2e-8 | **2.7e-3** | 0 |
| | 24 | 7e-8 | 0 | 0 |
| 400,000 | 12 | **All** | **All** | **All** |

So more iterations only changed which draw failed. In the model's trace, the largest gain rose by 4,040 in each of five steps in a row. That is 12 iterations of 128, with momentum: the longest step that a price could take.
When another account becomes the bottleneck, a gain of about the circle's length must move there, and it could not in time.

| Model: whole bits of a step, for subtrees and firms | 7 and 7 | 12 or 16, and 7 | 12 or 16 for both |
|---|---|---|---|
| `two` and `even` of 100,000 firms, coins 1 and 2 | Lose 5e-7, 21%, 21% and 28% | All balance, at the best total | Likewise |

| | 7 and 7 | 14 and 7 | **14 and 14** |
|---|--:|--:|--:|
| Worst error on the harshest chain of 20,000 colluders, coins 1 to 4 | 2.5e-7 | 1e-3 | 0 |

So a firm must be able to follow its subtree. Both have 14 bits, and **the iterations stay at 12**. All three circles of 400,000 firms then balanced in the circuit. Together with [the settlement's fixes](../bugs/a-failure-of-the-sweeps-spread.md), that took 2.6% more gates and 0.5% more layers.

## Giants

We drew nights with 2 to 8 ordinary debts a firm, and a half to two giants. In the circuit, 40 of up to 128 firms lost up to 9.5e-6, and 20 of up to 512 lost up to 2.3e-5. In the model the same draws failed whatever we lengthened.

| 60 draws of up to 512 firms | Worst error | Over 1e-7 |
|---|--:|--:|
| 40 × 12 | 2e-4 | 6 |
| 40 × 24; 48 × 12; 56 × 8 | 2e-4; 1e-4; 6e-5 | 6 each |
| Four more rounds in a mend; trials of 15 bits; six more samples; the small nights' constants | 2e-4 each | 6 to 8 |
| **The least slack one bit lower** | 4e-6 | 2 |

So few giants form long circles, and the optimum gains a cent in dozens of their accounts. An account moves by its gain over its slack, so a floor of an eighth under the slack made those creep. That floor had been tuned for 28 × 9.

| Bits by which the floor falls, after two to six sixths of the steps | Giants: worst of 120 or 200 | Full-size `regions`, seed 4801: error; imbalance |
|---|--:|---|
| None | 2e-4 | 1.6e-6; 9e-8 |
| 1, 1, 1, 1, 1 | 5e-6 | 2.5e-8; 5e-8 |
| 1, 2, 2, 1, 0 | 2e-5 | 6e-10; 1e-9 |
| 1, 2.5, 3, 2, 0 | 1e-7 | 3e-8; **7e-7** |
| **1, 3, 3, 1, 0** | 1e-7 | 4e-9; 1.4e-8 |

- **Long circles then swung, so only nights of up to 4,096 firms have it.** We had given it to all, until our new test of a long circle failed. In the model, `even` circles of 100,000 firms ended about 0.6% off in 3 of 7 runs, and with the old floor in none of 5.
  `two` and `band` were exact with both. So were three `even` circles of 4,096 firms with the lower floor, in 24 runs. Larger nights were mended later, by [finer gains](../bugs/near-ties-forced-the-floor.md#the-fix).
- **Small nights swung too,** in about one draw of 4,000, and ended over 1e-2 out of balance. With a still lower floor that was 14 draws of 3,000. Of thirteen changes only one helped: a shorter step for each firm, late in the descent, which left none.
  With that and a floor 1 to 2.5 bits lower, the worst errors are 8e-9 in 12,000 draws of up to 16 firms, 4e-10 in 4,000 of up to 32, and 8e-10 in 1,200 of up to 128. We chose on those draws.
- **Debts of a few cents keep their old floor.** The push towards whole cents goes by the slack, and with the lower one `so_is_a_large_lattice` lost 1.3e-3. A higher one made three lattices of 13,824 firms exact, but did nothing for larger ones in the model, so we left it.

These constants cost next to nothing.

## Fresh rehearsals

These are of the circuit, against OR-Tools. The only seed that we tried is 4801.

| Economies | Firms | Worst |
|---|--:|---|
| `tools/quality.py --suite shapes thin`; `market` | 300; 100 and 2,000 | All 29 exact |
| All 53 attacks of `tools/attacks.py`, on `nightly` | 1,000 | Honest firms keep 100.000% |
| 24 other chains, bands and decoys, on `nightly` | 10,000 | They keep all that they would clear alone |
| A band and a chain of firms that keep their trade, likewise | 10,000 | They keep **86% and 91%** of that |
| Six bands of 1,200 colluders, on `nightly` | 140,000 | They keep 100.0007% |
| A random graph with 1.5 invoices a firm | 400,000 | Loses 1.7e-6 |

The two low draws are no fault of the solver. Both totals are the optimum to the cent, which prefers the colluders' longer circles through their real trade. Honest firms keep 100.4% and 101.8% of the least that an optimum leaves them, by OR-Tools.

Nine lines, squares and random graphs of 10,000 firms lost under 5e-7, but with the lower floor that we then took from that size. For the same reason we stopped a full-size `regions` and square before they ended, and had no time to begin them again.
In the circuit, each long circle has had only one set of coins, and none has been compared with OR-Tools.
