# A slower opening

**The problem.** The attack `drawn-long` left honest firms as little as 83% in about one draw of ten. [More steps and iterations](a-narrower-descent.md#the-rehearsals) had not helped.

**Scores.** Tables are from the plaintext model, unless they say otherwise. A run is *bad* if the descent leaves about 2e-4 of the flow out of balance, or costs honest firms 0.5%. That is stricter than our aim.

## Where the share is lost

Not in the decoy, which has no tie, nor in any unit. The descent itself ends with honest firms at 100%, but with 1 to 10% of their component's flow out of balance, along the band. The sweeps cannot carry that, and the splitting drops it with the honest circles that it touches.

At the optimum, prices fall by 1 from each firm of a band to the next, so by hundreds along it. They start level, and then every debt of the band gains. The barrier started at 5 and flows may grow 40 times in a step, so the band filled to its capacities within two steps, before its prices had their slope.
A full account's room shrinks to a cent, and its weight with it. So the band then drains only bit by bit: in draw 921 the component's flow was 3.3 times the honest optimum after three steps, and still 1.4 times after 28. Meanwhile prices ran away until they wrapped around.

That is the textbook failure of an interior-point method whose first barrier is far below the optimal duals.

## Options

Each row is by itself, on the 20 hardest of 105 draws with 3 coins.

| Change | Bad runs of 60 |
|---|--:|
| None | 43 |
| Slacks fall at once; count less where the gain leads inward | 39; 38 |
| Six more rounds in each mend | 38 |
| Limits of subtrees' steps twice as long; a third as long | 31; 58 |
| Ten more iterations in each step | 17 |
| A start 3 bits lower, which we had suspected would help | 54 |
| A full account's scale is its capacity; scales from flows, not rooms; scales that never fall | 34; 38; 27 |
| The greatest pull 4 bits higher | 24 |
| A higher barrier in the middle steps | 25 |
| Scales 3 bits higher for full accounts; for the others; for all, but only early | 38; 5; 6 |

So it is far easier to prevent than to cure. We then drew 300 harder bands, of 800 to 5,000 colluders with 2 to 8 debts each, over five orders of magnitude. Higher scales mended only half of those that failed, since a scale stops at the capacity. A higher barrier mended nearly all.

| First steps' barrier, in bits more | Bands: bad of 51 | `gated`, `wrap`: of 48 |
|---|--:|--:|
| None | 37 | 4 |
| 3, 3, 3, 2, 1 | 5 | 1 |
| **4.8, 3, 2, 1** | 0 | 0 |
| One more step before all others, with 4.8 | 0 | 4 |
| One more step, and 4, 2.5, 1.5, 1, 0.5 | 0 | 0 |

All of those also raise the greatest pull by up to 1.5 bits. Without that, a like barrier made `gated` bad in 11 runs and not 1, and one of 7 bits lost `star-gated`. A search over 46 early constants walked at random for 20 rounds, and we dropped it.
What is kept costs no gates, and a few layers.

## Fresh rehearsals

`drawn-long` left honest firms 100% in each of 48 draws. But `wrap` left 84% in seed 3002 on `regions`, where `3e5e08e9` leaves 100%. In 16 more paired draws its worst was 99.4%, against 100%.
So the opening may have made `wrap` worse, though the model says not. It is too rare for these runs to tell, and we have not traced it.

## It is off in the largest nights

It was so in aeb6ae80. [Now it is on](../bugs/large-nights-lacked-the-guard-against-bands.md).

Economies of 100,000 firms hid a cost that full-size ones show. These are the imbalances that the descent leaves.

| | `regions`: median | Over 1e-5 | `plane`: median of 4 or 8 |
|---|--:|--:|--:|
| No opening, in two batches that share some coins | 1.7e-7; 8.7e-7 | 1 of 8; 1 of 12 | 3.0e-6 |
| A barrier that is higher over nine steps | 3.9e-6 | 0 of 8 | 1.4e-5 |
| 4.8, 3, 2, 1 | 1.6e-6 | 1 of 8 | 4.7e-6 |
| One more step, and 4, 2.5, 1.5, 1, 0.5 | 1.9e-6 | 3 of 8 | 4.2e-6 |
| 3.5 in the first step alone | 2.6e-6 | 4 of 12 | |
| Scales 5 bits higher at first, falling over nine steps | 8.6e-7 | 0 of 12 | 5.5e-6 |

So the lost step is not the cause. Under a high barrier, prices spread three to ten times as far, and we think that their smoothest errors take the whole descent to die. Nights of over 131,072 firms therefore keep their constants, bit for bit.

**That leaves a wrong answer open.** These are rehearsals of the circuit.

| | Without the opening | With it |
|---|--:|--:|
| What six bands of 1,200 colluders leave 140,000 honest firms, in one draw | **97.5%** | 100% |
| The loss of a full-size padded `regions`, where the aim is 1e-5 | At most 2.5e-6 in 5 runs | **1.3e-5 to 1.9e-5** in 3 |

The second loss is far smaller. But it would come without any attack, and no other full-size economy has been rehearsed with the opening. To turn it on, give all large nights `MEDIUM`.

**What to try next** is the opening with two more steps in the middle, or the last row of the model's table. That row mends every draw of `drawn-long`, and leaves 14 bad runs of the harder bands where there were 66. But `wrap` had 21 and not 16, and it has had no full-size rehearsal.

## Lattices of cents

The opening made lattices worse: 32 bad runs and not 15, with a model of the sweeps. A push towards whole cents of half the strength made that 2. The circuit gains less than the model, and is about where it was: two of eight fresh lattices of 13,824 firms lose over 1e-3.
Each cent that the descent leaves costs about three in the sweeps.

| What failed | Gain in *q* |
|---|--:|
| Tolls two or three times as high; that with 56 passes | 0.04 to 0.13; 0.2 |
| Tolls in the second cycle too | 0. The first balances. |
| A fixed random cost on each tiny account, to make the optimum unique | 0 |
| A strong and a weak push in turn | Less than a steady weak one |
| A push of under 1 | It loses up to 1.8 on markets, planes and rivers of cents. |
| More growth in the last steps; no snap; more rounds; longer limits | 0 |

## Two open faults without a test

A port of `wrap` to Rust, with amounts twice as large, left honest firms at least 99.6% in each of 48 draws on `regions`. So it gave no failing test. The draw that fails is seed 3002 of `tools/attacks.py` on `regions`.
A decoyed band beside 130,000 firms that only make the night large did not finish in 25 minutes, so we never saw it fail.
