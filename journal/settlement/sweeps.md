# Sweeps in place of push-relabel

**The problem.** The descent leaves nearly every firm a little out of balance. Push-relabel removed that in 230 rounds, at 23,500 ANDs an invoice and 23,200 layers, which was two fifths of a night.
A round moves imbalance one arc, and pays for every account, although only about one account of each firm carries anything.

**The idea.** Give each firm one arc to a parent. What a firm must hand to its parent is then the sum of the imbalance in its subtree, and all those sums are prefix sums along an Euler tour of the forest.
So imbalance travels any distance in one move, and the arithmetic is paid for each firm and not for each account. Finding the parents takes one bit on each arc in each pass.

| Option | ANDs an invoice; layers | |
|---|---|---|
| Push-relabel (last at `e4bad63`) | 23,500; 23,200 | It also balanced rings of towns, which 14 sweeps do not |
| **Sweeps, with the tour opened under random names** | 480; 720 for each. Fourteen: 8,100; 11,500 | Ordinary economies need at most 8, and the Sarafu network 9 to 15 |
| The tour ranked by pointer jumping | Nineteen more routes for each sweep (not built) | It would open nothing new |
| Two forests at once; pushing along many arcs between sweeps | Up to a third fewer sweeps, each dearer | Model only |
| A projection onto balanced flows before the sweeps | No fewer sweeps | Model only |

The counts are for market at 400,000 firms.

**The opening is new.** It is safe only if the parents form a forest: with a cycle among them, the opened table would fall apart into pieces whose lengths show which firms hang from it. The prototype relied on the flood for that.
A review asked for a guard, so the trusted crate now [makes a forest of any arguments](../../docs/forest.md), and the solver, bugs included, cannot leak.

## What made them work

- **Arcs have capacities, and subtree sums ignore them.** Two or three *looks* hold back what an arc cannot carry. Exact looks gained nothing.
- **Thin arcs join the flood late,** by six passes for each bit that they lack, so that the forest follows the widest paths. With that, a first look that starts from what a firm's own arc can carry, and later floods that start from the sinks alone,
  hard economies need a third to a half fewer sweeps.
- **The first two sweeps move both signs** towards one root. Most imbalance cancels on the way, and under 2% of the firms are left.
- **The last floods are long.** With 24 passes, three cents stayed out of reach for ever on nightly.
- **Sweeps need all accounts.** On a public half of each book, three of four ordinary economies never balanced.

## The unit, twice wrong

Sweeps work on 21 bits of each account, in a unit that is a power of two.

We first took the unit from PDHG's own imbalance. But PDHG may overshoot a capacity by one of *its* units, and cutting that off creates imbalance of its own. With five firms and debts of 2⁴² cents,
PDHG was exactly balanced, the unit came out as one cent, and three draws of six cleared nothing. The privacy test noticed, since it insists that its economy clears; no test of quality had such amounts.

We also capped the unit at 2⁻¹⁴ of the typical account, so that colluders could not coarsen it. That turned a small loss into a certain failure whenever the imbalance was wider than the 21 bits.
Now the unit follows the imbalance, the result is kept, and a coarse unit only means that the accounts do not count as settled.

## What got worse

Whatever needs more bottlenecks in turn than there are sweeps now fails the first attempt. A ring of towns with 40,000 firms, which push-relabel cleared to within 4e-4, is left to [the cells](../former-solvers/failures-stay-local.md).
And sweeps are bound by latency: on far links a pass of the flood is eleven one-way trips, and five of those are the permutation. We found no exact saving in it worth more than 15 seconds a night.
