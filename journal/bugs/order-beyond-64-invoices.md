# Beyond 64 invoices of a pair, the longest overdue was not set off first

**How it showed.** With 65 invoices whose numbers ran against their due dates, the second-longest overdue was set off, and the longest was not.

**Cause.** A side of a book had to ascend by counterparty, six bits of priority, and reference. That kept the keys of the join's sort distinct. With more than 64 stretches of ascending numbers, neighbouring stretches shared a priority.

**First fix.** The first 63 stretches got a priority each, and all others shared the last. Beyond those, the order was coarser than before.

**Fix.** There is no priority any more, and the slots of an account may be in any order. The sort breaks ties by each record's position before the shuffle, which every row carried anyway. So its keys are distinct for every input,
even if two fingerprints collide. The circuit checks only that counterparties ascend. A hostile book could already hold one name 64 times, and can now do so more often. Still only one copy can match.

**Tests.** `the_longest_overdue_comes_first_among_any_number` requires the exact order of 640. It replaces the tests of groups of ten and of the first 63, and implies both.
`setoffs_follow_the_due_dates_of_hundreds_of_invoices_and_are_carried_forward` runs the circuit. `the_sorts_outcomes_are_those_of_a_random_order` has books of one name, and books out of order.
