# A narrower descent in short stages

**The problem.** [The shorter descent](a-shorter-descent.md) gave two kinds of wrong answer. At full size it took 1.25e12 gates and 62,500 layers, which was 1,345 s of a night of 2,400. Its longest stages had 8e9 gates, and a failure wastes one.

**Scores.** *q* is as before: the mean of log₁₀ of the error over a tolerance, in a plaintext model. A gain is how far it fell. Most rows had 13 hard economies with 8 coins, on 21 or 22 steps, and their noise is about 0.1.
One iteration less in every step saves 6% of the gates and loses 0.2. Gates are for one of 5.2 million accounts, with 400,000 firms' share included. A Newton step had about 8,500.

## A tangle of giants

The probe's estimate of a subtree's stiffness was cut at 2⁶³, like a weight. But a thousand accounts of weight 2⁶² that leave a subtree make 2⁷², so its steps were hundreds of times too long.
Without the cut, tangles of 2,000 firms lose 2e-11 where they lost 1 to 7%, and one of 20,000 loses 2e-6. The probe's sums also got four more bits of headroom.

## A lattice of cents

The loss of 0.3% in one draw of 17 was the tail of a steady one: cubes of 13,824 firms lost 0.13 to 0.24% in every draw.

The descent left only about six cents out of balance. But its duality gap, which was 500 cents half-way, ended at 10,000 of 21,000. The push towards whole cents is a fixed flow, so it acts as a cost of the push over the weight.
The last steps raise the slack's floor 40 times, and on a debt of a cent that cost then outweighed the gain. The sweeps followed prices that meant nothing.

Accounts of under 256 cents now keep the low floor. The gap ends at 250, and six rehearsals lost 0.005 to 0.07%, but for one of 0.25%. A floor that follows the scale or the room did as well.

What is left is whole cents that lie far apart. Once all other accounts are at their bounds, half of the tree's links cannot carry them, and they wander. None of these halved that:
a least weight for empty accounts, a longer reach, a slower or faster push, longer limits, more rounds, more steps, or two more fraction bits.

**With [finer gains](../bugs/near-ties-forced-the-floor.md#the-fix) we found the cause, and a fix that [we built later](perturbed-gains.md).** Equal debts have many optima, and the descent ends between them. In a cube of 46,656 firms, 16,000 accounts were near half a cent after 20 steps, and 1,000 at the end.
A small random change to each account's gain makes the optimum unique, and so whole. These are the model's results on that cube, on which we chose, with the same floor for all accounts:

| The change is within | Runs that are exact and balanced |
|---|---|
| 0, with any of four pushes, with 20 iterations or with 48 steps | 0 of 8 each |
| ±2⁻⁷ | 1 of 4 |
| **±2⁻⁶; ±2⁻⁵** | **8 of 8 each** |
| ±2⁻⁶, without the push towards whole cents | 8 of 8 |
| ±2⁻⁵, beside a book of 8 million slots | 8 of 8 |
| ±2⁻³ | 0 of 4. They lose up to 4e-4. |

So it may replace both the push and the tiny accounts' own floor. It adds up along a circle, so larger accounts should not get it.

## Fewer gates

Savings are calculated, for one step, and each by itself.

| Change | Gates | Gain in *q* | Kept |
|---|--:|--:|---|
| Trials of 12 bits, not 13; of 11, with a bit less growth; of 10 | 140; 280; 420 | 0; −0.1; −0.25 | 11 |
| Gains with 8 fraction bits, not 12; with 7; with 6 | 160; 200; 240 | 0; −0.1; −0.15 | 8 |
| Steps keep their sign apart, and an adder's carry negates them | 180 | 0 | Yes |
| Each pair's capacities are added once, and then only chosen | 110 | 0 | Yes |
| Pairs add with signs, so the base needs no sum of units | 90 | 0 | Yes |
| No extrapolation of prices, so a step begins with the last one's gains | 85 | 0 | Yes |
| No pull in the last 30% of the steps, and scales without a memory | 120 | 0 | Yes |
| A firm's own step is never halved | 45 | 0, we thought | No |
| Two samples in the probe; one | 150; 250 | −0.1; −0.5 | No |
| A probe without heights, in the second half; throughout | 200; 400 | 0; −0.2 to −0.6 | No. Its best constant follows the economy's size. |
| No subtree steps in the first iteration; in the last; in every second | 100; 100; 400 | 0; −0.2; −1.1 | No |
| A mend in every second of the late steps | 300 | 0 | No. Supply chains lost 0.3. |
| Scales from the last step's weights | 25 | −0.1 | No |

**The firms' halving is a guard.** Alone, dropping it cost nothing that we could see. With the other changes, one small night in ten was inexact, and gated bands lost 0.5.
A divisor is a whole number of bits, so some firms' steps are nearly twice a Jacobi step, and two such firms with a heavy account between them swing ever wider.

We calculated three more and did not build them. Sums of four sorted accounts in place of two save 360 gates, for 26 more layers an iteration. Narrower words for short books save about 150.
A smaller table of undecided accounts has no public bound, since equal costs leave so many undecided.

## Fewer layers

A sum takes a layer for each of its 62 bits. In two limbs, whose bits travel in turn, an iteration of 2,000 firms takes 141 layers and not 159. That would cost a calculated 8% more gates at full size, so only nights of up to 524,288 accounts do it.
Those also spent gates on shallow adders inside sums that are read one bit a layer anyway. With both changes such an iteration has 8% fewer gates.

## Short stages

An iteration is now two tasks, cut at the trials, whose bits all come at once. So the cut costs no layers. The probe is two as well, and a round of the mend is two or three.
The last round must then compare ranks twice, once to choose and once in the guard, which costs 0.7% of the gates. A tour runs beside the deeper half of an iteration, which hides 40 more of its layers.

## The search

The first search had gated bands among its economies, but nothing of over 40,000 firms. It gained 0.35, and left a full-size `regions` up to a hundred times further from balance. The second began half-way back, and had a `regions` and a plane of 100,000 firms.
On 21 economies that it had not seen, it scores with 8.5 iterations a step what the old constants did with 9.4.

The last steps of a full-size night are still erratic. From one state after 17 steps, four coins ended between 1e-6 and 1e-4. Of eleven changes to those steps, shorter limits helped most, by about five times, so we took them.
In those steps the subtrees' divisors are 3 to 4 bits above the probe's, and we had blamed rounding. But it is of use: the tree carries such imbalance at the end for nothing, and a price that moves disturbs the light accounts. Not halving short steps lost 1.0, and a low floor under the slack 2.6.

## The rehearsals

The model gave a full-size plane of any amounts the same imbalance under the old constants and the new, in eight coins each. Yet the circuit's sweeps failed on it in three runs of three, where the one run before had balanced.
So did a second run of the old circuit. The splitting then lost 1.7e-3. With a third cycle of four sweeps it balanced and lost 1.4e-5, in one run, so nights of over 65,536 firms have that.

**Then we took the new constants back,** with the trials of 11 bits and the last steps without a pull, whatever the tables above say. They had passed eight fresh draws of all 51 attacks and all shapes, at a calculated 1.03e12 gates and 55,000 layers.
But paired rehearsals of the hardest attacks showed what neither those nor the model had. These are the runs that left honest firms under 99%.

| | `wrap`, of 24 | `gated`, of 24 | `drawn-long`, of 24 | Its five hardest draws, of 30 |
|---|--:|--:|--:|--:|
| `a90c7f3c` | 0 | 0 | 2 | 9 |
| The new constants | 2 | 0 | 3 | |
| With one more iteration | | | | 18 |
| With two more | 0 | | 4 | |
| With one more, and 30 steps | | | | 20 |
| With one more, and 32 steps | 0 | | 1 | |
| The old constants and 13 bits, on the new circuit | 0 | 0 | 3 | 11 |

More work did not mend `drawn-long`, so the constants themselves lose it. It was not among the search's economies. We suspect the start, which the search raised by 3.6 bits, and have not tried that.
The next search should have its draws 921, 922, 923, 932 and 941, and be scored by rehearsals. What is kept costs a calculated 1.15e12 gates and 60,500 layers, and that plane loses 7e-6 and 1e-5 in two runs.
It [still needs the third cycle](../links/between-the-layers.md#the-third-cycle-stays).
