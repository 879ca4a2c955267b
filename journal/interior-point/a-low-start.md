# A low start

10 January 2027. **Giants now start low. That ends the known nets of colluders for 7.4% more gates, lets a rarer attack in, and does not cure an honest seasonal chain.** No fix by construction was found.

A model found the cause, by attacking 63808975. Below, "today" is that release and "the patch" is this change. Figures are from [a port of the solver](low-start-model.patch), unless they say *circuit*.
Shares are of the least that an exact optimum leaves honest firms, in a `market` of 1,000. A run *fails* under 99%.

## The cause

**1. The descent keeps damage local, and the splitting spreads it.** Of 61 failed runs, honest firms still had 99% after the descent in 59, and after the sweeps in 58.
In 58 the swept flow *contained* a valid one that leaves them 99%. So steps, barrier and the choice by totals are not what hurts them.
The splitting pairs arcs blindly. It mixes the flow through the colluders' ties with their imbalance, and drops it along long paths through honest firms.

**So the harm is the dropped flow through the ties, times the length of those paths.** Among 20,000 honest firms, 8,000 colluders with 291 ties each way cost up to 9.4%.

**2. The descent fails where it starts above what can circulate.** Giants start at 2²⁴ to 2²⁶ cents, and grow about tenfold in a step. A net's narrow stretches fill before its prices slope. Each becomes a *plug*, with a surplus before it and a shortfall behind. It drains only at its two ends, too slowly.

One net with its ties, made 2³, 2⁶, 2⁹ and 2¹² times smaller, stalls in all 32 runs today, and leaves at worst 93.2%, 98.2%, 99.3% and 99.8%. With the patch mostly the smallest stall, and leave 99.6%. **The start's height sets the largest flow that a plug can spoil.**

**3. It also fails where it starts far below.** Debts that look useless while giants grow fall behind, and come back too late. We call that *late giants*.
So the descent serves a window of amounts, which is narrower than the range up to the cap. Each tuning has only moved it.

## It was worse than the docs said

| In the circuit | 63808975 | Patched |
|---|--:|--:|
| **1,000 colluders,** 4 draws | All fail: 45% to 93% | 100% |
| 400 colluders, 4 draws | One fails: 93.6% | 100% |
| `nightly/wavy-net`, seed 7707 | 57.8% | 100% |
| **An honest seasonal chain of 2,000 firms,** 4 draws | **0% to 4%** | **0% to 99.9%** |
| The same with amounts 64 times as large | 0% | 100% |

That chain was shaped like a plug. In the model, at five scales, it loses over 1e-5 in 40 runs of 40 today, and in 13 with the patch. At 6,000 firms those are 12 and 0.
The kinds in the model's `honest.py` lost no more than 1e-5 at 129 to 8,000 firms, and nothing in today's circuit at 128 and 129. No result was invalid.

**The measure counts gifts.** In `nightly/wavy-net` honest firms clear ten times as much with the colluders as alone. Their 58% is six times what they would have had. On `market` the harm is real: down to 61% of that.

## The patch

For nights of over 128 firms:

- Giants start at 2¹⁶ to 2¹⁸ cents.
- The fourth step is taken three times more, so that they can grow.
- In 15 steps the barrier follows an account's wider firm, and it may pull harder. That holds back late giants. Nothing new is opened.

| Fresh draws | Runs | Today: fail; worst | Patched |
|---|--:|--:|--:|
| Plugs of 400 to 12,000 colluders, with `wavy-net` | 116 | 63; 47.9% | **0; 100%** |
| Late giants, evolved against the patch | 60 | 0; 100% | **2; 97.3%** |
| Small plugs with giant circles, likewise | 16 | 0; 99.2% | **3; 97.0%** |
| Honest kinds and shapes, 2,000 and 6,000 firms: lose over 1e-5 | 282 | 2; at most 6e-5 | 3; 5e-4 |
| Giants and rulers: the same | 258 | 8; 6e-3 | 10; 7e-3 |

The last two rows have only fresh coins. While evolving, single runs left honest firms **81%** under the patch. But no round won more than 7% of its runs, where rounds against today won 72%.

Three dense nets of 60,000 all balanced, where one run of six did not. `regions`, a plane and a random graph of 400,000 firms stayed within 1e-7 of today's totals. One `regions` of 131,072 lost 6.6e-6 in one run of two. Lattices and long rings were unchanged.

**Cost.** The circuit has 7.9% more gates at 2,000 firms, and 7.4% in the solve of 400,000, against the journal's count. Layers grow by 8%.

## A ring of outliers came too late

With the patch, `a_short_ring_of_outliers_is_cleared_and_costs_the_others_nothing` failed. It lost 175,000 cents of 8.8e12, where 40,000 are allowed.

A trace of one draw shows why. A ring of eight giants is full after 11 steps, where it took 4, and only 3 steps were added. Its rooms must then fall from 2³⁹ cents to the size of its neighbours' debts.
Only then do its prices show which ordinary debts should carry its flow. By that time the barrier has fallen, and those debts sit on their bounds.

So a pilot's barrier now stays four bits higher over the third quarter of its steps. That costs no gate. These are runs of the model that lose over 4.5e-9 on six such rings beside `tiers` of 300 firms.

| | Of 144 | Of 288 with fresh coins |
|---|--:|--:|
| 63808975 | 23 | 51 |
| The patch | 36 | 67 |
| **With the higher barrier** | 12 | **50** |
| Giant rooms shrink twice as fast; four times. That was our first guess, and they overshoot. | 34; 72 | |
| One more repeat; two | 27; 20 | |
| The wider firm's scale for 18 steps; 22 | 25; 20 | |
| Other snaps, growths, trial bits, pulls and sweeps | 19 to 45 | |

**That restores the release's rate, and no more:** one draw in six exceeds the test's bound, before and after. The 12 were the luck of the coins on which we chose. The test is unchanged, and we did not look at its own draw while choosing.
At 2,500 firms the patch changed nothing (3 of 48, before and after), so larger nights keep their barrier.

## What else was tried

These are failures among 66 hard runs, of which 33 fail today.

| Option | Fail | Remark |
|---|--:|---|
| Four more cycles of sweeps; 130 long sweeps | 29; 19 | A plug needs too many paths. |
| Splitting known colluders first; last | 32; 33 | |
| An *anchor*: cut off the unbalanced giants, sweep the rest 30 times, and split only what lies above that | 34 | See below. |
| Rooms no smaller than the imbalance nearby | 18 | |
| Restarting known colluders' flows low, midway | 14 | |
| A cap of 2³⁶; 2³³; 2³⁰; 2²⁸ | 25; 19; 10; 1 | Not attacked anew |
| 12 more steps; twice the iterations | 14; 6 | Too dear |
| A low start and three more steps | 0 | Late giants then win 46%. |
| A low start and a cap of 2³³ | | They win up to 23%. |
| A low start, and lagging flows lifted by force | 0 | **An evolved net wins 96%.** |

**The anchor** alone has a provable bound: no account ends below it. Among 20,000 honest firms it raised the worst share from 90.6% to 99.2%. But it counts only if its own sweeps balance, and it gives up the ties' flow.
A long band of ordinary debts probably defeats it.

**Wrong guesses.** We expected the imbalance to reach honest firms through the sweeps. And two variants passed every saved plug before a search beat them within minutes.

## A search against what landed

Each search had five rounds of 80 runs of the model, with 1,000 colluders. These are the runs that failed, and the worst share.

| From | The patch alone | **With the higher barrier** | The lowest start, below |
|---|--:|--:|--:|
| A plug | | 1; 91.6% | 0; 100% |
| A small plug | | 0; 100% | 0; 100% |
| Late giants | 6; 83.8% | 5; **59.3%** | 3; 78.7% |

So late giants win as rarely with the barrier as without, but the worst draw that we have seen is now 59%. So few runs cannot tell whether the barrier made that worse.

In the circuit, on a fresh seed, four plugs of 400 to 6,000 colluders, late giants and the chain of large debts all kept 100%. The chain with lean months of 750 euros kept 99.997% in that draw. The 205 tests of the solver and the clearing pass.

## Towards a descent that serves every amount

If the start's height is what lets a plug form, a start at the very bottom of the range leaves no economy below it. The window then reaches up by more repeats of the fourth step. These are first trials, on the seasonal chain of 2,000 firms
with lean months of 18, 1,170, 75,000 and 4,800,000 cents, in eight runs each. The scale is the wider firm's for as many more steps as are repeated.

| Knee of the start | Repeats | Chains that fail, of 32 | The worst |
|---|--:|--:|--:|
| 63808975 | 0 | 32 | 0.04% |
| The patch | 3 | 22 | 5% |
| 6 bits lower | 5 | 10 | 6% |
| 9 bits lower | 6 | 6 | 12% |
| 14 bits lower, at about a cent | 7 | 2 | 83% |
| **The same** | **9** | **0** | **99.99%** |
| The same, and no higher for giants | 9 | 3 | 16% |

With nine repeats, 24 runs of the saved plugs and late giants kept 99.95%, and 16 of ordinary economies lost under 1e-5. It needs no new gate, only six more steps, which is about a fifth of a pilot's descent.
It is not in the product: it has been tried only in the model and up to 2,048 firms, and late giants still beat it. The anchor alone did not help the chain, where 11 runs of 12 still lost.

The options for the model are `b8=1 extra=9 again=3 far=0 farto=21 +knee=-1400 +most_pull=600,600,0,0 +pull_over_slack=200,200,0,0 +barrier=0,0,0,0,400,400,0`. The product is `extra=3 farto=15`, without the knee.

## Not shown

Any proof. Attacks at full size, with cash, or outside one family of 18 parameters. The first search against the patch had 5,120 runs with 1,000 colluders, but only 640 with 6,000.
The model reproduced neither the rulers' 3% nor the long ring's 62%, so those are not explained. A true cure may be a splitting that keeps the circles through small accounts, which the swept flow holds. We found no such circuit.

`crates/clearing/tests/clearing/plugs.rs` has the plug and the chain.
