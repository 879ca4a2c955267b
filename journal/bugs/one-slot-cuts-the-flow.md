# One receivable slot cut each flow to a bit, and the run was certified

**How it showed.** Two firms owed each other 69 and 2,042 cents, in books with one slot a side. The run set off one cent on each invoice, and published that as certified optimal.
Our client pads a side to four slots, but servers admit a side of one.

**Cause.** The distribution narrowed each account's limit to the range of the sum of the slots *before* a slot. Where no book has a second slot, that is the constant zero, which has one bit.
Nothing noticed, since the certificate was about the solver's flow, and the final check only about bounds and balance. A run whose setoffs the check had zeroed would have been called certified too.

**Fix.**

- The limit takes the range of the whole sums. We read the other uses of `assume_range` in `clearing` and `graph`, and none narrows to such a range.
- A new step compares the two firms' copies. In both books an account must be set off whole before one rank, not at all after it, and to the same sum. The join gave both copies
  the same amount and rank, so their setoffs are then equal. Otherwise all setoffs are zero. This needs no route between slots, and opens nothing.
- A run whose flow was proved optimal opens one more bit: whether the setoffs passed, and add up to that flow in every account. Only then is it certified.

**Tests.** `books_with_one_slot_a_side_clear_like_any_others` in `crates/clearing/tests/clearing/validity.rs`. In `crates/clearing/src/run/tests.rs`, two tests put another night's setoffs into a checkpoint:
`setoffs_are_refused_if_the_two_firms_copies_differ` and `valid_setoffs_are_certified_only_if_they_are_the_flow_that_was_proved`.
