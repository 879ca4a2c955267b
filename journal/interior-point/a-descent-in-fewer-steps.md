# A descent in fewer steps

10 January 2027.

**The problem.** The descent was 2.9e12 of a full-size night's 3.8e12 gates, and two thirds of a pilot's trips. It had 48 steps of 12 iterations at full size, and 40 at any size over 128 firms, since each hard economy that we found had been answered with more steps.

**What we built.** The method is the same, and nothing new is opened.

1. Each step's tree is mended for that step's own weights, where it used to be one step old. [The mend itself is new](a-hesitant-mend.md).
2. Numbers are narrower. Trials have 9 to 13 bits, in units two bits apart. A gain's fraction follows the floor under the slacks, and a price's whole bits follow the number of firms.
3. Four accounts are added before their sum is widened.
4. The constants were searched anew, for a pilot by its trips and for larger nights by their gates. Steps, floor and barrier follow the number of firms.

A pilot now has 25 steps of about 8 iterations, and a full-size night 32 of about 11. **That misses the aim of 1.0e12 gates,** since we took as many steps as the hardest economies need. [The manual](../../docs/quality.md) has the figures.

## What each change gains

These are from a model in C++, with the old mend. It has the circuit's roundings but other coins. `fewer-steps-model.patch` has it, with its search and the ideas that lost.
The first table has its worst losses in three coins, on two economies of 120,000 firms that we tuned on. Gates are calculated for 400,000 firms.

| | Gates | A square | A random graph |
|---|--:|--:|--:|
| The old constants, cut to 21 steps of 10 | | 7.6e-3 | 9.0e-3 |
| Those with fresh trees | | 1.1e-3 | 2.5e-3 |
| New constants with old trees | 0.92e12 | 4.9e-5 | 1.1e-5 |
| **Both** | 0.92e12 | **2.4e-7** | **1.9e-7** |
| With trials of 13 bits and 24 fraction bits | 1.05e12 | 1.8e-7 | 2.4e-8 |
| With 18 steps | 0.79e12 | 6.7e-6 | 8.3e-6 |
| With exact trees | | 6.4e-9 | 6.4e-8 |

Narrower numbers and sums of four together took a counted iteration from 3.26e9 gates to between 2.34e9 and 2.65e9. By calculation a bit of a trial costs 0.057e9, and a bit of a price 0.033e9.

## Why not 21 steps

Ordinary economies need no more. We first had a schedule of 21 steps and 0.92e12 gates, and then one of 25 steps and 1.11e12, which met the aims on all that it was searched on. Each kind of economy that we added then broke it.

| Economy | With 25 steps and the old mend | What it needs |
|---|---|---|
| A near tie of 100,000 firms | Loses a third of a debt, where a test allows a hundredth | A floor under 2⁻¹⁷ for about seven steps. So the floor follows the number of firms. |
| A circle of 100,000 firms | Out of balance in 12 runs of 12 | [A better mend](a-hesitant-mend.md) |
| A cube of single cents | Loses 1e-4 to 5e-4 | A floor that stays low for longer, and more steps |
| A ring between bands, of 40,000 firms | Loses 44% | Constants that have seen it |
| Rings of giants, where tests allow 1e-7 and less | Lose up to 8e-7 | Rooms only halve, so that takes 23 steps, or a bolder last one. |
| A *fed net*, below | Honest firms kept 2.6% | More iterations in the first steps |

**Fed nets** were the worst, and a model that had not seen the constants found them. Colluders owe giant sums one way, each to a few firms at any distance ahead, and honest firms feed only the two ends.
Every account gains 1 until the prices slope along the whole net. Its many long debts stretch the tree, so that slope takes many iterations, and the search had cut the first steps to five or six. Flows grew to fifty times the optimum in three steps, and then drained by only a quarter in each.
The same attack with 1,700 colluders left honest firms 19% on our first constants for a pilot. We searched again with nets from a generator of our own, and kept the finder's for judging.

| Change, each by itself | Runs that fail, of 24 on such nets |
|---|--:|
| None | 7 |
| **Four more iterations in the first steps** | **3** |
| A higher barrier in the first steps; less growth; longer limits | 5; 5; 6 |
| Lighter weights at first; a higher start; rooms that may fall faster | 7; 6 or 7; 7 |

**A denser net still wins, as it did against the old descent.** With 15,000 colluders who each owe six, many of them far ahead, honest firms kept 2 to 37% in rehearsals, and 4 to 6% before.
`until-balanced` with one further solve does not cure it: that cleared 1.3% of the optimum. Its flows overshoot 650 times. These are three runs of the model each, and we built none of them:

| Change | Runs that fail | Gates at full size |
|---|--:|--:|
| None; exact trees; growth of four times in the first steps; a start that is 8 bits lower | 3; 3; 3; 2 | The same |
| 10 more iterations in the first step, falling to none after a third of the steps | 0 | 10% more |
| 15 more for a sixth of the steps, and then falling. These end exact. | 0 | 21% more |
| 7 more steps; 18 more | 1; 0 | 23%; 59% more |

So it needs better solves in the first steps, and a larger net will probably need more again. What would end it is an opening in which flows do not grow until their prices have come to rest.

**Prices need their spare bits.** With two whole bits beyond the number of firms, gains wrapped around in 7 runs of 252, and a chain left honest firms 78%. With four bits none did, so we built that, and it was too few.
A circle of 30,000 firms then cleared nothing in one run of 24, and in a test. Many links had overshot at once, until the gains round the circle added up to a loss. There are now seven, and at most the 24 whole bits that we had before.

**Near ties of giants pull against rings between bands.** After the search a tie of 100,001 firms at the cap lost over a hundredth of a debt in a third of its runs. We first blamed too low a floor, and were wrong.

| Change, beyond 32,768 firms | Ties that fail | Rings that fail |
|---|--:|--:|
| None | 12 of 34 | 0 of 10 |
| One more step; a floor of no less than 2⁻¹⁸; three more fraction bits | 2 of 6; 3 of 18; 4 of 12 | |
| A lower barrier from a third of the steps on | 1 of 23 | 3 of 15, and one lost 73% |
| A lower barrier from half-way on | 2 of 8 | 0 of 8 |
| **That, and weights of half the size there** | **0 of 12** | |

## The full-size rehearsal

To save time we had left full-size economies out of the search, though the first search had warned of `regions`. A rehearsal of a padded one, with 30 steps of 10 iterations, then **lost 2.5e-5**.
It counted 1.24e12 gates and 69,923 layers in the descent. The whole night had 1.93e12 gates and 177,035 trips, and the rehearsal took 4.5 GB. Its last steps were too bold for so wide a mesh.

| In the model, on a full-size `regions` | Runs | Loss | Calculated gates |
|---|--:|--:|--:|
| 30 steps | 3 | 4.7e-6 to 1.6e-5 | 1.24e12 |
| Shorter steps for subtrees at the end | 1 | 3.1e-5 | |
| A calmer end: a higher floor, lighter weights, and rooms that fall more slowly | 2 | 1.9e-6 and 9.1e-6 | |
| That, with more rounds in the last mends; with four more steps | 1 each | 9.2e-6; 1.3e-6 | |
| That, with four more iterations in the last steps | 4 | Up to 2.9e-6 | 1.33e12 |
| **With those and two more steps** | 6 | **Up to 1.6e-6** | **1.42e12** |

Nights of over 32,768 firms have the last row. Rehearsed in the circuit, it cleared the optimum of that `regions` and of a `nightly` to the cent. Their descents took 1.42e12 and 1.43e12 gates, and a fresh `market`'s 1.60e12. The tie of 100,001 firms at the cap still loses over a hundredth of a debt with some coins.

## What failed

A gain is the fall in *q*, which is about the mean log₁₀ of the error. Constants were not searched again for these, which favours what we had. The noise is 0.1 to 0.15.

| Idea | Outcome |
|---|---|
| Conjugate gradients (Polak and Ribière), with a line search that we did not even charge | −0.16. They would also need sums over the whole economy. |
| Exact solves on the tree, with momentum; damped eight times; with conjugate gradients | −3.5; −2.1; −1.1. Ten iterations cannot make up for the tree's stretch, which the probe allows for. |
| A corrector (Mehrotra) after four iterations; at four tenths of its strength | −0.57; −0.15 |
| Twelve samples in the probe | 0 |
| A slack that may rise by only 1, 2 or 4 bits in a step | −0.2; −0.1; −0.1 |
| A slack that rises when its gain turns | −0.2 to −0.4 |
| Snapping full accounts by their capacity; letting them fall faster | 0.1; between 0.35 and −1.0, on giants |
| Two trees at once; in turn | 0.25, for more gates; −0.6 |
| No subtree steps in two iterations; half the mends | −0.9; −0.8 |
| Nesterov's form; extrapolated prices; anchored prices | −0.7; −0.1; −0.1 |
| Only weights keep a share of the room | −0.3 |
| Longer halvings; finer divisors; gentle last iterations; a last tree by room | No clear gain |
| Iterating on 4 accounts a firm | By calculation it saves 4e9 gates a step, and compacting costs 4.4e9. |
| One row for both directions; no padding | 0.9% of a `market`'s accounts have a reverse, and 8% of rows are padding. Neither has a public bound. |
| Sending increments of prices | Calculated to save 3 to 5%. They could wrap around. |

## The search

It is by simultaneous perturbation, on about 230 numbers. A pair of runs on large economies takes a second, so the large set got only about 9,000 pairs, and much of it was set by hand from traces.
At the rate that suits those, the pilot's constants walked at random. A blend of the two sets then beat both, and we went on from it at half the rate.
