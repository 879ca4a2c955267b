# A debt was paid under two numbers

**Found by** a model, testing 63808975.

**How it showed.** A run paid a ledger's row and its e-invoice, whose numbers differed by a series. Another paid a bill again after the ledger had renumbered it.

**Cause.** Twins that all came together raised no doubt, which relied on the partner's match. A number that had left the ledger was no twin.

**Fix.** A paid row stays a twin. A new number always waits if it has the amount and the date of a paid one that has gone, or of one within five days that only the other kind of file has. A table to pay by gets no figure for a number that was never sent, if a listed or paid bill of that supplier has its amount. A tester then showed that a true quarterly fee waited, so a quarter and a year now pass as a month does.

**Tests.** `a_row_and_an_einvoice_that_may_be_one_debt_are_paid_once`, `a_paid_bill_that_returns_under_another_number_waits_even_if_its_amount_recurs` and `a_bill_of_a_payment_run_that_is_renumbered_is_in_no_second_run`.

**Cost.** One question for an amount that comes again at no regular period.

## With another amount

A correction mostly keeps the date of issue. So a new bill now waits if it has the date of one of that supplier that was paid before it came, whatever its amount. The test is `a_paid_bill_that_gives_way_to_another_of_its_date_is_not_paid_again`. It costs one question for a bill that is entered only after another of its day was paid.

With a new date, and either another amount or a gap of just a month, a quarter or a year, the files are those of new trade or of rent. That stays open.
