# Small cooperatives that lost most of a night

**The problem.** Among 1,500 random economies of 9 to 16 firms, [four lost from 1% to 61% of the optimum](../measurements/build-time.md), and more sweeps did not help. We suspected a fault in the arithmetic, which would bite at any size.
Separately, the promise checker recorded a night of 20 firms that lost 2e-4, where it allows 1e-4.

## Two causes, and no fault in the arithmetic

Seeds 1 to 1,500 showed nothing, and the next 1,500 gave three large losses. In each, nearly all of the optimum lay on one circle of three to five debts that were far above all others. The search for rings missed it, because some of its firms had still larger debts or claims elsewhere.

| Seed | Lost | What the trace showed |
|---|---|---|
| 1921, 1940 | 60%, 61% | One flow of the circle was exactly 2³⁰ − 1 or 2²⁷ − 1, so it had been clipped. The night was reported as having fallen back. |
| 2339 | 6.5% | A netted pair of 10⁹ cents had to give way to a triangle. The three flows swung, so their strides halved, and by the third stint they had gone four fifths of the way. Later stints are too fine to go the rest. The night was reported as settled. |

The first is an oversight. When we raised the first solve's clip from 14 bits above the typical account to 20, we did so in the function that strings three solves together. Under 64 firms there is one solve, so it kept 14 bits,
and it is the only one that has no solve in cells behind it to clear what it clipped.

The second is a limit of the method. The scale falls by a schedule, and waits only for imbalance, not for flows that are still on their way. It can happen at any size if a few accounts hold most of the value. From 64 firms on, two more solves follow,
and none of 97 such economies of 64 to 200 firms lost over 1e-4.

## The options

Such economies are rare, so we ran only those whose largest optimal setoff is over 2¹² times a middling one: 173 of 6,000 with 9 to 16 firms, and 131 of 2,000 with 17 to 63.
A higher clip also lets colluders coarsen the scale. To see that, a quarter of 17 to 63 firms owed each other sums near 2⁴⁰, in 40 economies.

| Clip | Stints × iterations | Lose over 1e-3, of 173; of 131 | Honest firms' loss beside colluders: median; worst |
|---|---|---|---|
| 14 bits, as it was | 7 × 21 | 4; 7 | 1.4e-4; 4.9% |
| 20 bits | 7 × 21 | 1; not run | 3.8e-3; 38% |
| None | 7 × 21 | 1; not run | Not run |
| 20 bits | 9 × 21 | 1; 1 | 1.5e-4; 7.8% |
| **20 bits** | **9 × 33** | 0; 1 | 7e-6; 4.9% |

So the clip alone would have traded one loss for another. The two finer stints make up for the coarser start, and the longer ones mend seed 2339. **Every first solve now clips at 20 bits,** and under 64 firms it has the nine stints that a cooperative of 64 has.
On 8,000 fresh seeds, chosen in the same way, five had lost over 1%, and now none loses over 1e-4. It also clears the checker's night exactly. A night of 12 firms takes 25,460 layers in place of 15,505, and one of 60 takes 28,404 in place of 18,299. From 64 firms on nothing changes.

Up to 8 firms get nine stints of 9 iterations, in place of seven of 12, since most tests of the servers have so few. Of 344 such economies among 30,000, two had lost 5% and 66%, and now none loses over 1e-6.

## What is left

- A circle of debts over 2²⁰ times the typical one is still clipped. That is the one in the table's last row, which lost 64% and was reported as having fallen back.
- Under 64 firms nothing keeps a failure local. Beside three or four colluders with giant debts, the honest firms of a cooperative of 9 to 16 lost over half in 2 economies of 50, and of 6 to 8 in 5 of 100, both before and after this change.
  The solves in cells might mend both, for nearly three times the layers. A charter can have them by `until-balanced`. We did not measure that.
