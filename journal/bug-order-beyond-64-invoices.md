# Beyond 64 invoices of a pair, the longest overdue was not set off first

**How it showed.** With 65 invoices whose numbers ran against their due dates, the second-longest overdue was set off, and the longest was not.

**Cause.** A slot has six bits of priority. With more than 64 stretches of ascending numbers, neighbouring stretches shared one, from the first on.

**Fix, in part.** The first 63 stretches now have a priority each, and all others share the last. So the order is exact until the setoffs have used up 63 stretches.

**Still open.** After that they go by number, which is coarser than the groups were. It moves no money between firms. A full fix takes wider slots, and was not tried.

**Tests.** `the_63_longest_overdue_come_first_however_many_follow`. Expected to fail: `the_longest_overdue_comes_first_among_any_number`.
