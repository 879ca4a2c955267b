# Colluders' near ties forced a whole component down to pair netting

**Narrowed, and still open.** A model found it in rehearsals, while it looked for a new probe of [the floor's leak](bug-setoffs-show-the-scale.md).

**How it showed.** 60 rings of 201 colluders each have two small debts with a `regions` of 1,000 honest firms. Each colluder owes the next 2²⁶ − 1 cents, and every second debt is owed back.
The honest firms cleared 99,786,638 cents, where alone they clear 711,354,760. That is **14%**, on aeb6ae80 and with the longer descent alike.

**Cause.** A ring's pairs clear 202 debts, and the ring itself 201. The descent hardly sees so small a gain, and ends about a fifth of a debt below the pairs. Together the rings lose more than the honest firms gain over pair netting, so the component takes [the floor](the-floor.md).
The guard against that nets only pairs of 2²⁶ cents for certain. We had thought errors on smaller ones too small to matter.

**What we changed.** Pairs count as large from 2²² cents. The rings then need sixteen times as many debts. A lower size costs honest firms their own choices, whenever colluders put the lead in doubt:

| Bits of a large pair | 26 | **22** | 20 | 16 | 0 |
|---|--:|--:|--:|--:|--:|
| The honest firms keep | 14% | **100%** | 99.2% | 89.6% | 89.1% |

That is one draw, and we chose on it. It costs no layers, and under 0.1% in gates.

**What remains.** The attack works against honest firms whose lead is under about 800 cents for each colluder's debt round the rings, by calculation from the rings above. So a small cooperative is still open to thousands of colluders.
And honest firms that owe each other over 42,000 euros both ways can lose those pairs' part in longer circles.

**Left to try.** A second doubt after one more cycle of sweeps, which nets all pairs, would leave honest firms 89% at worst. Only a descent that cannot end below the pairs on any circle would close it.

**Tests.** `rings_that_nearly_tie_with_their_pairs_leave_honest_firms_99_per_cent`. `so_they_do_if_all_debts_are_small` is expected to fail. `tools/attacks.py` has `near-ties` and `giant-near-ties`.
