# Giants, and sparse economies

## The problem

The descent starts at the scale of the largest account and comes down three bits an epoch. Two members who send each other sixteen invoices of the
largest amount start it at 2⁴⁴ cents, so it ends too coarse for everybody else, and what imbalance it leaves sets the settlement's grain as well.
Our only defence was that limit of 2⁴⁴. Any two members could do it, and nobody could tell who.

## The options

| Option | |
|---|---|
| Set off mutual debts first | Not lossless: it stops the smaller debt from carrying a longer circle's flow the other way. And three colluders get round it. |
| Come down faster, or add epochs | An economy of two scales then [ends unbalanced](solver-search.md), and an epoch costs 3,000 ANDs an invoice |
| Limit what the solver sees, relative to the typical account | Protects the others, but throws away an honest ring of giants, which may be most of a night's value |
| That, and top up rings afterwards by passing their minimum round | About 200 ANDs an invoice for each two firms of a ring's length (estimate) |
| **That, and set off the rings' bulk beforehand** | Chosen. Tightening has already passed the minimum round, so one check of balance is enough: about 150 ANDs an invoice. |

The last leaves every giant a tip of at least one slab, which is far more than the trade beside it. So the solver still sees which account is the ring's bottleneck.

## How large a tip

Market, regions and tiers at 1,000 firms, one seed each, with colluders picked at random among their firms. Each cell is the worst share lost by the *other* invoices,
against what they get in one optimal result. That is not unique, so differences under about 3e-4 are noise.

| Colluders, with sixteen invoices near 2⁴⁰ on each link | Before | Tip 12 bits over typical | 14 | 16 | 18 |
|---|---|---|---|---|---|
| Two, equal amounts | 1.6e-2 | 7e-7 | 8e-7 | 1e-6 | 1e-5 |
| Two, unequal | 2.7e-2 | 7e-6 | 4e-6 | 8e-6 | 2e-6 |
| A triangle | **everything** | 3e-4 | 2e-4 | 1e-4 | **everything** |
| A ring of eight | 3.4e-2 | 2e-4 | none | none | none |
| Ten triangles | 1e-3 | 8e-3, and the bulk was given up | none | none | none |
| A tangle of six | **everything** | none | 4e-4 | 7e-3 | 2e-4 |

We took 14. The rings were then cleared too, all but 1e-12 of the total (6e-9 in one later test). The tangle's bulk is lost, where before it was cleared two times in three: we prefer that
its makers bear the cost, though honest giants [lose their bulks with it](../checks/protocol-review.md#the-third-review). Sarafu, `wild` and the market with six giant invoices lost exactly what they did before.
At 20,000 firms, on the later solver, pairs, triangles and a tangle of six cost the others at most 4e-5.

**A second thought.** An honest economy with a large-scale part 10⁵ times above the rest used to clear, and would have been cut down to tips. So a size that more than 100 accounts reach
(and more than one in 1,024) is never giant. That gives the attack back to a clique of eleven or more, as a long band of colluders had it anyway.

**The typical size for this is taken over all accounts**, not the mainland's. Colluders with the largest books can in rare cases become the mainland, and with tiny
debts they would then have made everybody else a giant.

## Sparse economies

The schedules for up to 8,192 firms had been tuned on models with 30 invoices a firm. Random graphs with 1.2 to 8, and amounts spread over up to 32 bits, were far harder:

| Firms | Graphs | Passes an epoch, tightenings, rounds | Lose over 1e-3 | Over a half |
|---|---|---|---|---|
| 3 to 16 | 200 | unchanged | 0 | 0 |
| 17 to 63 | 200 | unchanged | 0 | 0 |
| 64 to 512 | 80 | 16, 4, 80 (as it was) | 9 | 4 |
| | 80 | 16, 16, 80 | 5 | 1 |
| | 80 | 26, 16, 80 | 1 | 1 |
| | 80 | **26, 16, 230** | 1 | 0 |
| 513 to 8,192 | 60 | 22, 4, 136 (as it was) | 13 | 5 |
| | 60 | **26, 16, 230** | 7 | 2 |

We had guessed that the rounds were too few. It was mostly the descent: too few passes where amounts are very uneven, and dead ends that four tightenings leave standing,
which make the typical account look far larger than any that can be cleared. From 64 firms up there is now one schedule, but for the tightenings. What still fails is
thousands of firms that trade with their neighbours on a circle, and amounts of about a hundred cents lose 1e-3 to rounding. [The same sweep on fresh graphs](the-former-solver.md#how-much-it-clears) still has two failures in 660.
