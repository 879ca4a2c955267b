# An export from before a booking brought back a debt that was billed anew

**Fixed by [a book without a list](../offers/a-book-without-a-list.md).** An export that is older than the last one is refused. The test is `an_export_from_before_a_booking_does_not_bring_back_a_debt_that_was_billed_anew`.

## Under the earlier design

**How it showed.** Found by a search for the mistake of [a reused number](a-reused-number-forgot-its-setoffs.md) elsewhere. Of invoice 1, of 100, 30 are set off. It is entered anew as 9, and is held back. The setoff is booked, and 9 goes ahead at 70. Then the earlier export is sent again, truly said to show no setoff, and 9 was offered at 100.

**Cause.** Once any book had said that a run is booked, its setoffs counted as booked in every later list.

**Fix.** A row that comes back with an amount at which it was held back is judged by its own basis, unless it has gone ahead with that amount since.
So is a row whose amount is higher than one that was said to show a later run, by more than its own setoffs. That catches an export which is first sent after a later one.

**What is left, and why it has no fix.** If all of the debt was set off, the later export has no row for it. The old export then brings a new number with a firm, after that firm's setoffs were said to be booked. New trade gives the very same files, and nobody is asked what those show, since none of their invoices has had a setoff.
Holding back every new invoice with a firm that ever had a setoff in full would stop ordinary trade.

**Tests.** `an_export_from_before_a_booking_does_not_bring_back_a_debt_that_was_billed_anew` and `an_export_that_is_first_sent_after_a_later_one_does_not_bill_a_debt_anew`. Expected to fail is `nor_does_one_whose_new_row_no_other_export_has_had`.
