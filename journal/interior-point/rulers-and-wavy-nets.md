# Rulers and wavy nets

10 January 2027.

**The problem.** After [the hold](flows-that-wait-for-their-prices.md), 9,000 colluders whose debts follow a ruler's marks left honest firms as little as 52%, and a wavy net 33%.
**The wavy net now wins one draw in six, where it won nearly all. The rulers won none of 14 fresh draws, but still win in the model. So neither is cured.**

Trials are in the solver's integer model, with `rulers-model.patch`, on a `market` of 1,000 firms. A run *fails* if honest firms lose 1%, or the whole economy 1e-3. The samples are small, so a difference of two runs is noise.

## The cause

We printed flows, prices and overfull links after each step, on draws that failed.

| | `99c87f67` | With the hold |
|---|--:|--:|
| The step in which the giants are full | 6 | 9 or 10 |
| Steps that are left | 21 | About 17 |
| The fewest iterations in a step | 9 | 6, in steps 17 and 18 |
| Bits of a trial in the first steps | 9 to 10 | 8 to 9 |

A ruler's prices overshoot in the opening, so the hold takes it for a net. Once it is full, it needs about twenty steps to find a bottleneck that is a thousandth of its flows.
If it is late, the accounts across that cut are all full, with rooms too small to give way within a step. Then no prices balance the step, and they run away until they wrap around.

About 1e9 cents stay out of balance, which is nothing to the colluders and a large part of the honest market. The sweeps push them through it, which costs honest firms a few per cent. If they fail too, the splitting drops far more.

A wavy net has the opposite trouble: its prices move too slowly. So most constants set the two against each other.

## Each change by itself

These are on the former schedule for 10,000 firms.

| Change | Rulers that fail, of 24 | Wavy nets, of 12 |
|---|--:|--:|
| None | 4 | 10 |
| The constants of `99c87f67` | 0 | 12 |
| No hold; a hold in 8 steps | 1; 3 | 12; 11 |
| No doubt | 3 | 10 |
| Four times the limit on a subtree's step | **6** | 2 |
| Three more rounds in each mend | 0 | 9 |
| Four more iterations in each step | 1 | 2 |

We then moved 26 directions at random in 900 runs of the full-size schedule, on the three hardest rulers and twelve wavy nets, and regressed a score on them. It is about the log₁₀ of the error, so lower is better. Its standard error is 0.1 for the nets and 0.06 for the rulers.

| Direction | Wavy nets | Rulers | Taken |
|---|--:|--:|---|
| Two more steps | −0.52 | −0.46 | Up to 131,072 firms |
| One more bit in early trials | −0.27 | −0.37 | 1.5 bits |
| One more round in each mend | −0.59 | −0.20 | No: 3% of the gates, and no gain beside the rest |
| Early rooms may grow by 0.6 bits more | −0.21 | −0.13 | Yes |
| 1.5 more iterations in the middle steps | −0.10 | −0.18 | Up to 131,072 firms |
| Slacks fall half a bit more slowly | −0.34 | 0.02 | Yes |
| An inward gain counts 0.7 bits more | −0.30 | 0.04 | Yes |
| Twice the limit, after a third of the steps | −0.49 | 0.23 | Yes, and in the opening |
| Less momentum in the first four steps | 0.76 | −0.22 | No |
| The hold needs prices that move twice as fast | 0.50 | −0.20 | Up to 131,072 firms |

## What we chose

Every night of over 2,048 firms now has the 31 steps and about the 370 iterations of a full-size one. At 10,000 firms those were 27 and 266.

| Schedule | Wavy nets that fail | Hardest rulers that fail | Cost |
|---|--:|--:|---|
| Full size, before | 8 of 24 | 1 of 36 | |
| Full size, now | 0 of 24 | 1 of 36 | 1.0% more gates, 0.4% more layers |
| 10,000 firms, before | 10 of 12 | 5 of 16 | |
| With 31 steps and the new constants | | 9 of 42 † | |
| With 369 iterations, spread evenly | | 10 of 84 † | |
| And a gentler end; and less hold, as now | 1 of 24 | 6 of 42; 2 of 40 † | A quarter more gates and layers in all |

† These are judged more strictly, on the three hardest of 22 draws of `tied-ruler`. The full-size schedule then fails 3 of 42, by up to 2.8%. Of today's two failures, the worse lost 3.1%.

**Wrong guess.** The model first showed few losses to honest firms. Its judge compares with what they clear *alone*, if that is less than an optimum leaves them, and rulers add to that. With the measure of `tools/quality.py` it agreed with rehearsals.

**Wrong guess.** Our first regression, on twelve draws of each ruler, gave constants that failed on the hardest draw in 13 runs of 16, where the former failed in 5. Few draws are hard, so a search must find those first.

## What failed

Each was tried on 12 rulers and 4 wavy nets, of which about 2 and 3 failed without it.

| Idea | Rulers; nets that fail |
|---|---|
| Drop the momentum where a step opposes it; halve it there | 8; 4, and 4; 4 |
| Halve it where a firm's own step opposes it | 12; 4 |
| A subtree's limit doubles while it is reached, twice; nine times | 3; 2, and 10; 2 |
| No subtree's step beyond 64; no firm's | 2; 3, and 3; 2 |
| Hold only if the creditor's price races too | 2; 4 |

A third cycle of sweeps, or five more rounds in their mends, changed nothing on the hardest draw. The tree weighs an account by its room in *both* directions, so it does not choose the full account that could carry less. We did not try to change that.

## Rehearsals on fresh seeds

| `market` of 1,000 firms, seeds 7701 to 7706 | Draws under 99% | Worst |
|---|--:|--:|
| `tied-ruler` | 0 of 6 | 100.00% |
| `fed-ruler` | 0 of 6 | 100.15% |
| `wavy-net` | **1 of 6** | **81%** |

After that miss we tried the model again. With today's constants 5 of 45 wavy nets fail, and with the former hold 4 of 45. A limit that is 1.4 to 2 times higher cured all of 45, but then 7 of 30 hard rulers failed, by up to 49%. So the constants stay.

| Other rehearsals, against OR-Tools | Result |
|---|---|
| All 68 attacks on a `nightly` of 1,000 firms, seed 7707 | **`wavy-net` left 58%.** The others left 100% or more. |
| The test's wavy net beside 300 firms, seeds 1 to 10, against our own exact solver | **Seed 9 left 59%,** and is the test of the known bug. The others left over 99%. |
| `--suite ordinary thin --firms 6000 --seeds 7701` | 13 runs, no loss |
| `--suite shapes scales --firms 3000 --seeds 7701` | 28 runs, of which one lost 5.2e-10 |
| `regions` of 400,000 firms, seed 11, padded | The optimum to the cent, with 1.99e12 gates |
| `nightly` of 400,000 firms, seed 7405, padded | The optimum to the cent, with 1.94e12 gates |
| `market:4/wavy-net` of 135,000 honest firms, seed 7701 | It balanced, and left them 103.6% of what they clear alone. OR-Tools did not find the attacked optimum in 25 minutes. |

The worst of the old draws, seed 6322, now leaves 100% under both rulers, for 52% and 90%. We tuned on it.

| The solve of a padded `market`, counted | Before | Now |
|---|--:|--:|
| 40,000 firms: gates; layers | 175e9; 69,400 | 211e9; 83,800 |
| 400,000 firms | 2,040e9; 124,300 | 2,060e9; 124,800 |

## What is left

A search on constants only moves the line between the two attacks. Both do their harm through the settlement, which lets giants' imbalance run through small firms. That is where we would look next.
