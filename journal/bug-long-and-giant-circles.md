# Long circles and giant circles are missed

**Fixed for the shapes that showed it. Three others still fall short.**

**How it showed.** At `07b5525`, 13 of 15 honest shapes of 8 to 2,000 firms lost over 1%, and five lost everything. A ring of 100 firms that also owe more to a tax office cleared nothing, and one with a single debt
backwards 2%. Eighteen firms with one giant circle cleared 11%. At its default cap `until-optimal` did no better on the rings, though it said truly that it is not certified.

**Cause.** The step for rings follows only each firm's largest debts, and cannot give flow back. A descent and a flood move one arc a pass, so they do not see round a circle of more than about 60 firms, and the cells then cut it.
Under 64 firms, giant debts are clipped, and no solve in cells follows.

**Fix.** Every run ends with [pivots](../docs/clearing.md#pivots), in every mode, and over 128 firms the first solve keeps its circles by [splitting](../docs/clearing.md#splitting).
All 15 shapes then cleared 100.00% at seven sizes from 8 to 2,000 firms, on seeds that nothing was tuned on. The trusted core gains [a forest that cuts its cycles](../docs/forest.md#cutting-cycles-in-place-of-the-guard).

The hardest shape is a *band*, in which each firm on a circle owes two of the next four. Of the optimum of 2,000 such firms, these cleared:

| | |
|---|---|
| 48 pivots | 53% |
| The same after splitting | 97.6% |
| 96 pivots, on arcs within one bit of a firm's widest, within three, and then on all | 97.6 to 98.5% |
| 96 pivots that admit narrower arcs one bit at a time, which is the schedule up to 75,000 firms | 100.00%, also at 4,000 and 8,000 firms |
| The 48 pivots of a larger cooperative | 99.85% |

Floods with as many passes as firms mended little that this does not, and were left out.

They also did at 65, 128 and 129 firms, on either side of where the schedule changes.

**What is left.** Each figure is one run. No fix for these has been tried.

- **A ring beside a chain.** Each firm of a ring owes four times as much to its neighbour in a chain that leads nowhere. Rings of 100 and 130 firms cleared over 99%, and rings of 150 and 200 under 6%. At `07b5525` all four cleared nothing.
  `until-optimal` cleared nothing of one of 200 at its default cap. The descent does not see round the ring, so splitting has nothing to keep. In the pivots every firm first follows the chain, and gains by the ring only once its creditor has left the chain too, which is one firm a pivot.
  A fix must find the arcs that lie on no circle, however far they lead. Colluders can build the chain, but only if most firms of the ring confirm debts to them.
- **A band of giants of any size.** Each of its firms owes three of the next four between 2²⁰ and 2⁴⁰ cents, and has an ordinary debt to and from a market. With 42 + 84 firms the night cleared 35% of its optimum, and with 133 + 267 it cleared 61%. `07b5525` cleared 9% and 4%.
  As an attack it failed: in ten runs, markets of 42 to 1,000 firms kept all that they could clear without the band. Chains and bands of 2,000 colluders beside a market of 2,100 firms were alike: as little as 51% of the whole optimum, and all of the honest firms' own.
- **Accounts of over 2⁴⁴ cents.** Solves and pivots see no more of an account. To lift that, the pivots need capacities that are tightened at full width.

The shapes were not run beside a market of over 75,000 firms.

**Tests.** In `crates/clearing/tests/clearing/shortfalls.rs`: `a_ring_whose_firms_owe_more_to_a_tax_office_is_cleared` and the three after it. `so_is_a_ring_beside_a_chain`, `so_are_the_circles_through_a_band_of_giants_of_any_size` and `so_is_a_tangle_of_accounts_beyond_44_bits` are expected to fail.
`a_chain_of_colluders_cannot_stretch_a_run_beyond_the_cap` has gained a chain of 400 firms, since its chain of 100 is now solved before the cap.
