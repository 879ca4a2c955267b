# The page called a withdrawal saved that had matched nothing, and a failed one could not be repeated

**Fixed.** Found by a review of the fixes for the clients, on real servers at `cb91d9b`.

**How it showed.** While the page was open, `watch` sent bill X1 again as X-001, which is the same number. Withdraw on the page said "Saved", and the bill was set off.
And after `withdraw` of the last invoice had failed, the advice was to run `send`, which refused.

**Cause.** The page compared numbers letter by letter, and did not count what it had found, for a pay day either. A bare `send` refused any empty list.

**Fix.** The page compares as everything else does, and says so if the invoice is not listed. A bare `send` sends an empty list that is not saved yet.

**The tests** are `an_edit_finds_its_invoice_under_another_spelling_or_says_that_it_has_not` and `an_unsaved_withdrawal_of_the_last_invoice_can_be_sent_again`.
