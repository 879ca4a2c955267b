# A floor under every night

**The problem.** A night that did not balance cleared nothing. Two firms that owed each other a thousand each way were then worse served than by a telephone call.
Netting between pairs cannot fail, so it should be a floor: no two firms are left owing each other, and the total is never less than that netting alone.

## When to net

| | No pair is left | Total at least the pairs' | Ordinary nights |
|---|---|---|---|
| First, and solve what is left | Yes | Yes | Worse. A pair's arcs may each serve a longer circle: netting first clears 2 where a triangle clears 3. |
| First, as a start that the solver may undo | No: an inexact solver leaves cents both ways | Yes | As before |
| Last, on what is left | Yes | No: a poor flow can use one arc of each of many pairs | As before, or better |
| Last, and start again from the pairs if that clears more | Yes | Yes | As before, but open to an attack |
| **Both first, as a start, and last** | **Yes** | **Yes** | As before |

**We built the fourth first, and it was wrong.** It needs nothing of the solver, and one merge serves both results (960 ANDs an invoice). It passed its tests and a review. But it compares
two totals for the whole economy. Colluders who owe each other 10¹⁷ cents, the same each way, are cleared whole by netting and only nearly so by any iterative method. A millionth of that
outweighs all honest circles, so they could make every night start again from the pairs. By tuning their loss they could also have read the honest firms' total from their own setoffs.

Now the pairs are the flow that the first attempt starts from, and each cell keeps its change only if its own total does not fall. The promise is of the total. No optimum can promise that each firm does as well as by netting alone.

**Accounts that an attempt sees in part.** Attempts see at most S = 2⁴⁴ − 1 cents of an account, so a pair that owes c and c′ starts at min(c, c′, S). If it ends the attempts with flows a, b ≤ S, the last netting, at full width,
brings it to at least 2·min(c, c′) − |a − b|. Where min(c, c′) > S, that is a loss against netting alone of |a − b| ≤ 2S − a − b, which is what the attempts booked as its loss, and made up elsewhere.
That holds only while no flow exceeds S. So where pivots see whole accounts, pairs [first net the rest](../bugs/pivots-broke-the-floor.md), min(c, c′) − S.
Long rings come after either netting. They only add, and only lower what is owed.

## How a debt finds the one back

| Option | ANDs an invoice on market | |
|---|---|---|
| Sort all accounts by their unordered pair | about 2,000, and 1,500 layers (estimate) | A second join, with openings |
| The firm marks its pairs in its book | about 300 (estimate) | A hostile firm could mark nothing, and the promise is "whatever anybody books". A new format. |
| Compare all of a firm's payables with all its receivables | Quadratic in a hub's accounts | |
| **Merge each firm's two sides** | **720, and 500 layers**, each time (400,000 firms) | Opens nothing |

The join already confirms nothing on a side that is not in order of counterparty. So both sides are sorted, and Batcher's merge puts each debt next to the one back. The network is set once
from the keys, which are firms' numbers of 19 bits and not their tags of 64. Both firms of a pair do the same sum, so no result has to be exchanged.

Two details were harder than the idea. An account with nothing confirmed has no counterparty, yet must keep the list sorted, so it takes an odd key just after the last real one.
And the lists have any lengths. Counted from the boundary between the sides, the comparators are those of one infinite network, with the ones that reach outside left out.

## Tests

Every rehearsal in the clearing tests checks both halves of the promise, so the property tests of hostile books do too. `mutual_debts_of_any_size` has accounts of up to 2⁴⁸ cents.
The unit test compares with a plain loop.

## With the interior-point solver

That method cannot start from the pairs, so we built the fourth design again, without reading this page. A review found the same attack within minutes: 3,000 colluders without any tie,
who owed each other equal giant sums, left 300 honest firms 19%. The solver lost 3e-9 of the colluders' debts.

| Option | Honest firms keep, under that attack | |
|---|---|---|
| Delete the floor, or allow a tolerance | All | It weakens a promise. |
| Always net first | 88.6 to 98.7% of five ordinary optima, by OR-Tools | Every night pays that. |
| Fall back on the circles of what the flow has beyond the pairs | At most 84 to 98%, likewise | |
| Always net pairs above a fixed size first | All | Honest tangles of giants lose. Not built. |
| Net the large pairs for certain, if the descent's lead over the floor is under 1,024 times its imbalance | 100%, on three forms of the attack | We thought that honest nights were never in doubt. But the descent's own imbalance is 1e-4 of the total, and honest neighbours who trade both ways in large sums lost 9 to 15%. |
| **The same, but ask before the last cycle of sweeps** | **100%** | By then an honest night has next to no imbalance. |

The balancing then works on the capacities less those pairs, so it cannot undo them, and colluders' giants add nothing negative to the lead. The comparison of totals stays, as the guarantee.
To force it, colluders need errors on pairs under 2²⁶ cents that outweigh the honest circles, or a balancing that loses over 1,024 times the imbalance. It costs one more pair netting, and about 100 layers.
