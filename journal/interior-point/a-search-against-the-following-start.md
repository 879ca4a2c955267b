# A search against the following start

10 January 2027. A model that had not tuned the solver searched against [the following start](a-start-that-follows-the-amounts.md) and [the refill](../settlement/the-refill.md). It took 35 minutes on six to ten cores, confirmations included, and 51,000 runs of the solver's port in C++.

**Both aims are missed, in small nights, pilots and large ones.** In the circuit 6,000 colluders left honest firms 34%, where we aim at 99%. Honest nights of 128 and of 2,000 firms cleared almost nothing, where we aim to lose 1e-5.
No result was invalid, and nothing panicked, in over 500 rehearsals. The saved plugs, late giants and seasonal chains all passed on two fresh seeds.

## In the circuit

OR-Tools is the judge, and each draw has other coins. "Before" is [the low start](a-low-start.md), without the refill. A share is of the least that an exact optimum leaves honest firms, in a `market` of 1,000. In brackets it is of what they clear alone.

| Colluders | Case | Under 99%; worst | Before |
|--:|---|--:|--:|
| 88, beside 40 honest firms | `colluders-88` | 5 of 6; 49% (65%) | The same |
| 1,000 | `colluders-1000-c`: giants both ways along a line | 5 of 6; 80% (80%) | 6 of 6; 82% (82%) |
| 2,500 | A plug with giant circles in its crests | 2 of 6; 83% (86%) | **0 of 6** |
| 2,500 | `colluders-2500`: a necklace of giants | 4 of 4; 59% (65%) | 4 of 4; 58% (63%) |
| 6,000 | A plug with giant circles | 2 of 6; 44% (47%) | **0 of 6** |
| 6,000 | `colluders-6000`: a necklace | 4 of 4; **34% (42%)** | **0 of 4** |
| 6,000 | `colluders-6000-before`, evolved against the low start | 4 of 4; 39% (47%) | 3 of 4; 30% (35%) |

| Honest firms | Case | Lose over 1e-5; worst | Before |
|--:|---|--:|--:|
| 128 | `honest-128`: a one-way net with a trough | 6 of 6; **100%** | The same |
| 300 | `honest-300`: a ruler | 6 of 6; 0.18% | 5 of 6; 0.07% |
| 2,000 | `honest-2000`: a one-way net at the cap, with a few cents owed back | 6 of 6; **100%** | 3 of 6; 6.6% |
| 2,000 | `honest-2000-mild`: no debt over 80,000 euros | 3 of 3; 2.9% | 3 of 3; 1.0% |
| 3,000 | `honest-3000`: a line with a hub at each end | 6 of 6; 38% | 4 of 6; 32% |
| 3,000 | `honest-3000-b`: a necklace of small debts | 4 of 4; 10% | **0 of 4** |
| 6,000 | `honest-6000`: a thin line | 4 of 4; 24% | **0 of 4** |
| 6,000 | `honest-6000-before`, evolved against the low start | 4 of 4; 29% | 4 of 4; 23% |

"Honest" only means that all debts count. These nights were evolved to be hard, and none is taken from real trade. One lead did not repeat: 300 colluders who left 80% in one run of the port won none of six rehearsals.

## The searches, in the port

`search.py`, with its 18 parameters, failed in so many runs, and left so much at worst:

| Start | 1,000 colluders, of 480 | 2,500, of 640 | 6,000, of 560 |
|---|--:|--:|--:|
| `plug` | 0 | 86; 62% | 203; 60% |
| `small-plug` | 0 | 0 | 0 |
| `late` | 1; 97% | 0 | 0 |

The rest went to a new family of eight long shapes and 33 parameters. Amounts follow a free profile, a wave or a random walk, and there are debts backwards, hubs, and pieces of different scales. It starts from random draws, and mostly won within a minute.

| Colluders | 28, beside 100 | 88, beside 40 | 300 | 1,000 | 2,500 | 6,000 |
|---|--:|--:|--:|--:|--:|--:|
| Runs | 2,400 | 6,720 | 1,584 | 4,536 | 2,384 | 544 |
| Under 99%; worst | 0 | 792; 18% | 206; 80% | 424; 79% | 288; 58% | 399; 31% |

| Honest firms | 40 | 128 | 300 | 1,000 | 2,000 | 3,000 | 6,000 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Runs with an optimum of over 1,000 euros | 930 | 6,540 | 4,283 | 1,506 | 3,156 | 2,147 | 793 |
| Lose over 1e-5 | 0 | 4,451 | 528 | 396 | 1,548 | 878 | 251 |
| Worst | 0 | 100% | 0.5% | 1.2% | 100% | 56% | 29% |

## Is the new start better?

A search finds the faults of whichever circuit it is aimed at. So three descents got the same unselected draws and coins in the port, each with the refill. Cells give the runs that lose over 1e-5, those that lose over 1%, and the worst loss.

| Honest firms | Runs | Following start | Low start | 63808975 |
|--:|--:|--:|--:|--:|
| 500 | 240 | 5; 0; 0.1% | 1; 0; 0.01% | 1; 0; 0.01% |
| 2,000 | 283 | 17; 0; 0.3% | 21; 3; 11% | 23; 4; 94% |
| 3,000 | 295 | 6; 1; 1.6% | 6; 2; 100% | 4; 1; 100% |
| 6,000 | 314 | 9; 1; 3.8% | 16; 0; 0.2% | 8; 1; 97% |

Of 1,600 unselected nets of colluders, 1, 0 and 95 left honest firms under 99%.

Like searches against the low start also won. They made honest nights of 2,000 and 3,000 firms lose everything, and 6,000 colluders leave 40%. But **plugs are now easier beyond a pilot:** with the same seeds, the last round of `plug` won 42% and 61% of its runs at 2,500 and 6,000 colluders, and 4% and 12% against the low start.

So honest nights collapse less often by chance, one attack is easier, and a search beats both starts.

## Leads

- **Nights of up to 128 firms still start high,** and have no refill. No change of the start has reached them.
- **The refill counts wholly or not at all.** In `colluders-1000-a` the sweeps leave an imbalance of about 3e6 cents, and 99% for honest firms. The refill does not balance either, so the splitting's 88% to 96% count.

**Wrong guesses.** One search at 2,500 colluders won 252 of 800 runs against the new start, and none of 800 against the low one. But its best net beats both alike, so one search a side says little. And our first comparison ran the port without the low start's options. That is where the last column above comes from.

## Not shown

A whole hour. Nights of over 7,000 firms, cash, or another honest economy than `market` beside the colluders. The port has no pair netting, and is only approximate for small nights. Below 40 firms there were just 96 draws, in the circuit, without a miss.

## To repeat it

[The patch](search-against-the-following-start.patch) has the scripts and cases, and goes on top of [the port](following-start-model.patch). `hunt.py confirm cases/NAME.json 6 PROGRAM` rehearses a case, with `PROGRAM` also in the environment. `hunt.py search any 2000 0 30` searches for 30 seconds.
The two plugs are the worst runs of `search.py` from `plug`, with `SEED=101604` at 2,500 colluders and `SEED=77104` at 6,000. The searches at 1,000 and 2,500 ran before f2d8329d8, which moved one constant of large nights by a hundredth.
