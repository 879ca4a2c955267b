# One method in place of ten

**The problem.** The solver of `f74d5809` was [ten mechanisms](../former-solvers/the-former-solver.md), each added to rescue another. A full-size night had 8.2e12 gates and 444,000 layers.
It still cleared nothing of a ring between long bands and 82% of a band of giants, and colluders could take most of a large night.

| Option | Gates | Layers | Quality |
|---|---|---|---|
| As it was | 8.2e12 | 444,000 | Five known kinds of wrong answer |
| [Trim it](../former-solvers/trimmed-solver/README.md) | 1.6e12 | 122,000 | Bands, planes and rivers got worse. A real road network fell from 99.8% to 88%. |
| [An interior-point method on a spanning tree](interior-point-model/README.md), as modelled | About 2.3e12 | About 140,000 | It cleared all five. |
| **The same, as first built** | **2.25e12** | **134,700** | As modelled |

It then grew to 2.58e12 and 161,300, to withstand [new attacks](../checks/attacks-on-the-interior-point-solver.md) and to leave planes a margin. The last row is counted, for `market` with 400,000 firms, 12 million invoices and the default padding. [The manual](../../docs/quality.md) has today's figures.

We chose the third, since every rescue of the first was for one cause: PDHG moves a price one arc an iteration, at one scale for a whole cell. A tree carries prices any distance, and an interior-point method gives each account its own scale.
The parts have pages of their own: [the tree](the-spanning-tree.md), [the descent](the-descent.md), [the balancing](../settlement/balancing.md) and [the floor](../guarantees/the-floor.md#with-the-interior-point-solver).

## What the modes became

| Mode | Before | Now |
|---|---|---|
| `until-balanced` | Further solves in fresh cells, from the best flow | Further solves from nothing, with other coins. The best is kept. |
| `until-optimal` | It began as `until-balanced` in the largest nights, to save time | It always begins as `fixed`, and so opens less. |

The descent is four fifths of a night, and no verdict can come before its end. So `until-balanced` now saves little on an ordinary night: it skips some sweeps and the splitting, and pays for the bound.
A short first descent would restore its lead, at the price of a second schedule. We did not try that.

## What we got wrong

- **We rebuilt an attack that this journal had already described,** by comparing the whole economy's total with pair netting. See [the floor](../guarantees/the-floor.md#with-the-interior-point-solver).
- **We gave nights of up to 4,096 firms a shorter descent, tuned on honest economies.** A dense band of colluders then left 1,000 honest firms 70%. Attacks need no large cooperative.
- **We first measured honest firms against their optimum without the colluders.** Colluders who draw real circles through themselves lower that share under any exact solver, and others raise it, which hid losses. The measure is now the least that an exact optimum leaves them.
- **The game that lets two servers guess the economy reported a proof,** with scores of 9 to 18 and a random sign. One sign's share was copied to 43 bits of a sealed sum, and in an opening two shares of a bit fix two planes of every other share.
  So the coalition's own share was counted as foreign. Planes that follow from its own are now counted with those.
