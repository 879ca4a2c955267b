# A calmer descent

10 January 2027.

**The problem.** The descent was two thirds of a full-size night's gates, and our aim was a third less. **We got 2% at full size, 15% at 100,000 firms, and nothing for a pilot.**

Figures are from the model in C++ of `calmer-model.patch`. Its gates are calculated for 5.2 million accounts, so only their ratios count. *q* is about the mean log₁₀ of the error, so lower is better.

## Where the steps go

A full-size `regions` is within 2% of balance after 7 steps. Then the floor under the slacks falls to 2⁻²³, for the sake of near ties, and its imbalance *rises* to 15%. The last ten steps only calm that down again.
A slack follows its gain, so that the account moves by about its whole room. Where the true gain is zero, that amplifies the rounding of trials and prices until it does.

| A square of 400,000 firms, in 27 steps of 9 iterations | *q* |
|---|--:|
| With the floor for near ties | 3.0 |
| With a floor of 2⁻¹²; of 2⁻⁶ | 0.8; −0.6 |

So **near ties stand in the way:** without them about two thirds of the gates would do for that square. A test asks that a circle of 100,001 firms gains its one debt, and we did not ease it.

## What we built

- **A doubt.** A slack no longer falls below 2 to 16 times its gain's change in the last iteration. By itself that gains 0.4 in *q* on held-out squares, and nothing on ties. It costs about 1% of the gates. Pilots gained nothing, and do without.
- **New constants** for nights of over 2,048 firms, with [flows that wait](flows-that-wait-for-their-prices.md). Floor and barrier stop falling at 131,072 firms.

| Held-out economies, two coins each | Runs | Before: *q*, and runs that fail | Now |
|---|--:|--:|--:|
| Dense nets of 15,000 to 60,000 colluders | 26 | 1.35; 18 | −0.74; 4, all of 60,000 |
| Near ties and long circles | 20 | −1.08; 1 | −1.44; 0 |
| Giants | 46 | −0.91; 5 | −1.02; 3 |
| Lattices of cents, and other awkward shapes | 16 | −1.16; 2 | **−0.82; 3** |
| Squares of up to 100,000 firms | 8 | −0.51; 0 | −0.56; 0 |
| Bands and tubes | 72 | −1.37; 0 | −1.38; **1** |
| Gates at 131,072 firms; at 400,000 | | 1,536e9; 1,592e9 | 1,302e9; 1,567e9 |

A run *fails* at a tolerance that is mostly far stricter than our promises. Two things got worse. Lattices of cents lost up to 1.2e-4. And `two-bands` ends about twice as far from balance: honest firms kept 99.56% in the worst of 72 runs, where they had kept all.

## The end of a full-size night

A loss is of one run, unless it says otherwise, on a `regions` of 400,000 firms. We used both of our seeds for this choice.

| | Gates | Loss |
|---|--:|--:|
| The former constants | 1,592e9 | 6.6e-7 |
| The new ones, as for 131,072 firms | 1,316e9 | 3.7e-5 |
| With lighter weights and slower rooms at the end | 1,316e9 | 6.1e-6 |
| And more iterations there, in five ways | 1,364e9 to 1,424e9 | 4.7e-7 to 1.6e-5 |
| And a floor that rises earlier | 1,408e9 | 6.5e-6 and 1.5e-5 |
| And two more steps, in 10 runs | 1,502e9 | Nine up to 3.9e-6, and one of 2.6e-5 |
| **And a last step as gentle as before, with more iterations ahead of it, in 12 runs** | **1,567e9** | **Up to 4.0e-6** |

**Wrong guess.** We first took the row of 1,502e9, on two good runs. But the loss has a long tail, which two runs do not show. The former constants had lost up to 1.6e-6 in seven runs, so ours may still be a little worse.

## The search

5,400 pairs of the former search, on 250 numbers, mostly walked at random. It also gave up the hardest nets, since both runs of a pair failed alike.
It was far more useful to move 70 broad directions at random, and to regress the score on them for each class of economy. In five minutes that showed which directions were free, and which set one class against another. We took four such steps.

For the pilot, eight such steps found 9% fewer trips and cured its nets. But rings of giants then failed three times as often, since they need their steps. So its constants stay.

## What failed

| Idea | Outcome |
|---|---|
| A slack that stays, or rises, when its gain turns | At best 0.2 on squares, and ties fail |
| Heights in the probe by a subtree's size, or by another power of its weight | −0.1 to −0.2 |
| A window that ends at the capacity, for finer trials | No gain |
| Trials of 16 bits, and 24 fraction bits | A tenth of the residual in late steps, for 15% more gates |
| A higher slack for accounts of great stretch | No clear gain |
| Slacks that forget great gains, or fall faster where the gain leads inward | No clear gain |

**Wrong guess.** A near tie of giants often drifts the wrong way at first, and we blamed the tree's slow middle modes. In fact a few accounts shrank while all others grew, and need ten steps to catch up. Until then their gains outweigh the circle's one.
The tie of 100,001 firms at the cap still fails with some coins, as it did before. Constants near ours failed in 0 to 7 runs of 12.
