# Colluders' near ties forced a whole component down to pair netting

**Fixed,** but for [the ends of the range](#what-remains). A model found it in rehearsals, while it looked for a new probe of [the floor's leak](setoffs-show-the-scale.md).

**How it showed.** 60 rings of 201 colluders each have two small debts with a `regions` of 1,000 honest firms. Each colluder owes the next 2²⁶ − 1 cents, and every second debt is owed back.
The honest firms cleared 99,786,638 cents, where alone they clear 711,354,760. That is **14%**, on aeb6ae80 and with the longer descent alike.

**Cause.** A ring's pairs clear 202 debts, and the ring itself 201. The descent hardly sees so small a gain, and ends about a fifth of a debt below the pairs. Together the rings lose more than the honest firms gain over pair netting, so the component takes [the floor](../guarantees/the-floor.md).
The guard against that nets only pairs of 2²⁶ cents for certain. We had thought errors on smaller ones too small to matter.

## A first attempt

Pairs count as large from 2²² cents. The rings then need sixteen times as many debts. A lower size costs honest firms their own choices, whenever colluders put the lead in doubt:

| Bits of a large pair | 26 | **22** | 20 | 16 | 0 |
|---|--:|--:|--:|--:|--:|
| The honest firms keep | 14% | **100%** | 99.2% | 89.6% | 89.1% |

That is one draw, and we chose on it. It costs no layers, and under 0.1% in gates.

A small cooperative was then still open to thousands of colluders.

## The fix

An account moves by its gain over its slack. A circle of *n* debts that gains 1 gives each account 1/*n*. Gains had 8 fraction bits, and slacks a floor of about an eighth, because a lower one magnified the gains' rounding.
So no circle of more than some dozens of debts came to its optimum. That was also why [giants fell short](../interior-point/longer-steps-and-a-lower-floor.md#giants), and why a lower floor alone had helped so little.

Gains now have 24 fraction bits, and the shift that turns one into a move follows their width. In the middle third of the steps the floor falls to 2⁻¹⁸, and then rises again. Up to 128 firms it falls to 2⁻⁷. The separate constants for nights of up to 4,096 firms are gone.

These are the descent's model's losses against OR-Tools, the worse of two coins. We chose on these economies.

| Fraction bits; lowest floor | Ring of 201 | 1,001 | 5,001 | 100,001 |
|---|--:|--:|--:|--:|
| 8; 2⁻³ | 8e-4 | 4e-4 | 7e-5 | 5e-6 |
| 8; 2⁻⁶ | 7e-5 | 1e-4 | 5e-5 | |
| 16; 2⁻⁶ | 1e-4 | 2e-4 | 5e-5 | |
| 16; 2⁻¹² | 0 | 2e-9 | 5e-6 | 3e-6 |
| 24; 2⁻²⁰ | | 0 | 0 | 2e-9 |

What failed on the way, by the imbalance that the last tree could not carry:

| Trial | Result |
|---|---|
| The floor falls, and the barrier keeps its course | A dense band ends 7e-4 off, where it was exact. The floor had also been damping the barrier's pull, which is only a power of two. So the barrier must fall with it. |
| Both fall from the seventh step | A square of 100,000 firms ends up to 2e-3 off. The first third of the steps is therefore as it was. |
| The floor stays low to the end | Two dense bands end up to 9e-3 off, and otherwise up to 4e-4. Before, they ended 1e-6 off. |
| 40 steps at 400,000 firms | A square ends 1e-6 to 1e-4 off, where it was 4e-8. More rounds in a mend, longer limits and a slower fall of each slack did not mend that. With 48 steps it is 1e-8, and clears more than before. |

**Cost.** Counted in rehearsals of a `market`: 5% more layers at 12, 100 and 2,000 firms, and 5, 5 and 11% more gates. From 32,768 firms each doubling adds two steps, so a full-size descent is a fifth longer besides.

These rehearsals have 400,000 firms and the fresh seed 5303. The two commits ran in turn on 32 idle cores, both economies at once. There was time for only two runs of each.

| | Gates | Layers | Seconds | Cents cleared |
|---|--:|--:|--:|--:|
| `regions`, before | 2.57e12 | 150,728 | 626, 618 | 274,560,662,418 |
| After | 3.22e12 | 183,830 | 739, 731 | 274,561,252,978 |
| A square, before | 1.33e12 | 135,651 | 458, 445 | 15,852,378,629 |
| After | 1.72e12 | 167,596 | 548, 531 | 15,852,379,310 |

## What remains

Both have changed since, with [perturbed gains](../interior-point/perturbed-gains.md) and [a cap on accounts](../guarantees/a-cap-on-accounts.md). This is how they stood.

- **Accounts of under 256 cents** keep a floor of 2⁻¹², since lattices of cents ended twice as far from balance with the lowest. A ring of over some thousands of them can lose a third of a debt, which is under a euro.
- **The greatest weight** acts as a floor for giants. A ring of 1,001 debts of 2⁴⁰ cents loses 5e-12, but one of 2⁴⁶ cents still ends below its pairs. Those pairs are then netted for certain, with all others of over 42,000 euros in their component. Firms with only such pairs kept 95.6%, and `so_they_do_if_honest_firms_owe_each_other_large_sums` is expected to fail.

**Tests.** `rings_that_nearly_tie_with_their_pairs_leave_honest_firms_99_per_cent`, `so_they_do_if_all_debts_are_small`, `a_gain_of_one_debt_is_found_on_a_circle_of_any_length` and `so_do_they_among_5000_firms`. `tools/attacks.py` has `near-ties` and `giant-near-ties`.
