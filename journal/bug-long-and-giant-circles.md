# Long circles and giant circles are missed

**Fixed, except for accounts of over 2⁴⁴ cents.**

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

**What is left.** Solves and pivots see at most 2⁴⁴ cents of an account. To lift that, the pivots need capacities that are tightened at full width. The shapes were not run beside a market of over 75,000 firms.

**Tests.** In `crates/clearing/tests/clearing/shortfalls.rs`: `a_ring_whose_firms_owe_more_to_a_tax_office_is_cleared` and the three after it. `so_is_a_tangle_of_accounts_beyond_44_bits` is expected to fail.
The chain in `a_chain_of_colluders_cannot_stretch_a_run_beyond_the_cap` grew from 100 firms to 400, since the shorter one is now solved before the cap.
