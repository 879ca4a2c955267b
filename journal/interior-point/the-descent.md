# The interior-point descent as a circuit

**The problem.** The method existed as a plaintext model in C++, with a unit of flow that followed the largest account of the whole night. So three colluders with a circle of 2⁵³ cents made everybody's unit 64 cents,
and setoffs showed that. It had never run as a circuit, it was rarely exact on small nights, and its iterations were counted at 2.9e9 gates for only 48 bits of flow.

We wrote the circuit and a model in Rust side by side. They agreed bit for bit at the first run, and all tuning was then done on the model. Its trees come from union-find with other coins, and the sweeps and splitting
after it were those of the C++ model. Nine rehearsals of the real circuit, on the cases that the model found hardest, agreed with it.

**Scores.** *q* is the mean of log₁₀ of the error after the tree has carried what it can, where the error is the imbalance plus the distance from the optimum, over the total, with a floor near 2e-6.
Lower is better. It was taken on 14 to 30 hard economies of 2,000 to 10,000 firms, with two to five coins, on a schedule of about 22 steps of 8 iterations. Its noise is about 0.1, so most single rows below prove little.

## The unit

| Option | Outcome |
|---|---|
| It follows the largest account | Colluders choose it. |
| A window of 41 or 49 bits for each firm | Calculated to save 26 to 66 of 570 gates an account. But a firm with one giant account coarsens its others, and both ends must agree on that. Not built. |
| Sums modulo 2⁴⁰ − 1, in which heavier accounts cancel | Lighter ones wrap around into the top bits. Not built. |
| **Public and fixed, with sums of up to 61 bits** | Nothing is shared. A test shows that one part's flows stay the same, bit for bit, when another's debts are multiplied by 2⁴⁴. |

Four fraction bits did as well as six or eight, on 3,000 small nights and on economies whose typical debt is a dollar. Each bit costs about 1% of an iteration.
With eight, the weights of a circle of 2⁵³ cents ran out of range, and it lost 68%.

## Cheaper sums

Widening each trial to 57 bits and adding it, at both ends, was 228 of an account's 430 gates. Two accounts are now added where they overlap, in 39 gates, and one sum of products widens the pair.
The carries of that narrow sum come in the order in which the wide one needs them, so it costs about three layers. Early steps are narrower too, since no room can have grown yet.
Groups of three or four would save another 11 to 18 gates at each end, for 13 more layers for each further account. We did not build those.

## Snapping

The barrier leaves a little room on every account, and halving removes it slowly. So 299 of 2,000 random nights of under 64 firms were a few cents short, after 271 iterations.

| Of 2,000, inexact | No snap | In the last step | In the last two |
|---|---|---|---|
| 28 steps of 9 to 11 iterations | 299 | 3 | 3 |
| 20 of 6 | 733 | 69 | 15 |
| 14 of 6 | 1,203 | 364 | 110 |

On large meshes a bold snap adds imbalance: for rooms 4 bits below the scale, 7 runs of 48 lost over 1e-5, against 4. At 8 bits it did no harm. The three inexact nights that are left have debts of a few cents.
Rooms under 4 cents snap at any scale, for dead ends whose rooms are all tiny. One cent there had cost a ring of 4,000 firms everything.

With debts of a few cents the descent ends between several optima, and rounding unbalances it. We tried whole cents as the least unit in the last one, two or four steps. Of 200 nights of 129 to 512 firms,
16, 19 and 20 then lost over 1e-6, against 10.

## The iteration

| Change | Gain in q | Kept |
|---|---|---|
| A subtree may double until it has been halved, and not only without a break | 0.17 | Yes |
| It doubles unless its step has fallen to a quarter, and a halving keeps the momentum | 0.14 more | Yes |
| A leaf takes no subtree step, which repeated its own | 0.12 | Yes |
| A link is cut for a rival 3 bits heavier, not 2 | 0.33 | Yes |
| Three rounds in a mend, for 6% more gates | 0.5 to 0.7 | Beyond 128 firms |
| One more iteration, or two more steps, for about as much | 0.35 to 0.55 | |
| 16 samples in the probe; 2 or 3 | 0.2; −0.1 | No |
| Three or four more bits in a trial; two fewer | None; −0.2 | No |
| Quadrupling a step; restarting the momentum; a gentle last step; a limit on a firm's own step | None | No |
| A subtree's limit doubles with its step | −0.2 to −0.9 | No |
| That limit follows the slack, or has a higher floor | −0.2 to −1.2 | No |
| A firm's own step may double | −1.1 | No |
| A mend in every second step, or of one round (by the imbalance alone) | −1.0 | No |
| A mend without the last round, which keeps the tree spanning | −1.1 | No |

## Bands that overshoot

The hardest economies are one-way bands whose debts are a thousand times what can circulate through them. Every account gains 1 until the prices slope along the whole band, so flows grow tenfold a step to a hundred times the optimum.
They then halve for ten steps, and drag honest flows down with them. On our first schedule, 17 of 36 runs on new attacks of this kind lost. The changes above brought that to 7. With three rounds and 28 steps, about one run in 40 of the worst kinds still lost.

One thing helped: giants now start no higher than 2¹⁵ cents allows, where they used to keep a quarter of their further bits. That gained 0.3 to 0.5. Small nights keep the quarter, since their honest giants have too few steps to grow.

Everything else that we aimed at the overshoot itself failed:

| Idea | Gain in q |
|---|---|
| An account that was clamped once, twice or three times in a row may fall to a quarter | −0.4, −0.1, 0 |
| The same if all rooms at both its firms have been halving | −0.3 to 0 |
| No growth beyond double at a firm that is far out of balance | −0.4 |
| Growth of at most 8 or 4 times | −0.5, −1.1 |
| The tree carries the imbalance after every step; only in the last six | −3.7; 0.1 |
| A start lower by 6 bits, for ordinary debts too | −0.8 |

On a chain with ties the tree is exact, and yet the middle wavelengths converge slowly: the probe must allow for the ties' stiffness at the longest. Conjugate gradients would remove those few modes, but need inner products over the whole economy, which giants would own.

## The search for constants

There are 87. An evolution strategy, with all candidates on the same few economies, gained nothing in 35 generations, since a descent is chaotic and common coins do not make two runs alike.
Giving each pair of runs its own economy and direction worked. `tests/search.rs` has that method. Ours also had exact optima, and counted what honest firms lost.

**It forgets what its economies do not punish.** On random small nights it raised the start to 2³³ cents, and all 564 awkward shapes were exact. Then a new family, small rings beside giants that lead nowhere, lost up to 22% in one night of eleven.
A start at 2¹³ or lower mended that, and the family is now a test. Likewise the small nights' constants lose 20 of 123 economies of 2,000 to 4,000 firms on a schedule on which the large ones' lose 11. So there are two sets.

We first gave nights of up to 4,096 firms 24 steps of 8 iterations, to keep a pilot under 60,000 layers. Attacks by 3,000 colluders beat that, and the full schedule now begins at 513 firms.

About 85 further rounds of search on bands did not hold up. Those constants took bolder steps, lost three of four runs on tubes of 5,000 layers, and left a full-size plane five times further out of balance. We kept the earlier ones.

## The schedule

On the 18 worst economies, with three coins each:

| Steps × iterations | Gates, against the first | q |
|---|---|---|
| 28 × 9.5 | 1 | −4.5 |
| 40 × 8 | 1.31 | −4.9 |
| 34 × 10 | 1.25 | −4.9 |
| 30 × 12 | 1.21 | −5.2 |
| 32 × 10, with four rounds | 1.25 | −5.2 |
| 34 × 10, and giants start no higher | 1.25 | −5.4 |

We took 32 × 11 with that start. It puts quality first, and misses the aims of 1.6e12 gates for a night and 60,000 layers for a pilot.

## Where it stands

These are from the model, with the C++ model's sweeps and splitting, on fresh coins.

| Economies | Result |
|---|---|
| 3,000 random nights of 3 to 16 firms; of 17 to 63 | All exact; 4 inexact |
| 1,308 runs on awkward shapes of 8 to 128 firms | One inexact, by under 1e-5 |
| 304 shapes, attacks and ordinary economies of up to 40,000 firms, one coin each | Honest firms keep 99% under every attack. Two with debts of 1 to 3 cents lose 1%, and a sparse one loses 2e-5. |
| The 18 worst again and 15 with giants or rings, two coins each | None loses |
| Three planes of 400,000 firms, two coins each | All balance within 8 sweeps. The worst that has a known optimum loses 7e-5. |
| `regions` and `market` at that size | 3e-6, and about 1e-8 |

Rehearsals of the real circuit still found two misses: a tube of 5,000 layers left honest firms 95%, and a supply chain lost 0.3%, each in one draw of four.
On five such economies, cutting links only for a rival 4 bits heavier, with a start at 2¹⁷, took the bad runs from 7 of 20 to 1 on a shorter schedule. On the real one it was 2 of 30 against 1, another band lost instead,
and `regions` lost a third more. So we left it. Eight samples in the probe, or four rounds, gained about as much there, and cost gates.

Most of the worst cases were seen during the search, and no attack was run at full size.
