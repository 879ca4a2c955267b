# A debt that was billed anew under another number was set off again

**How it showed.** An invoice of 100 was set off in full. Before either firm had booked that, both cancelled it in their accounts and entered it under a new number. Both said truly that they had booked nothing, and 100 was set off again.
The same happened if only a part was moved to the new number, or if the run was still being cleared.

**Cause.** Setoffs are remembered by number. When the number went, its setoff had nothing to be taken from, and nobody was asked.

**Fix.** A setoff is *stranded* if it is not said to be booked, and its invoice has gone or shrunk below it. All that a closed and unpublished run may set off counts too.
Each sending holds back the rows of a ledger with that firm and side that have come or grown since, until a person says that the run is booked or confirms the rows. This is worked out from the books and statements alone, so it also holds after `recover`, and a book that may be a thief's gives no such answer.
A row does not wait for an invoice with which it has been in a run, or a firm that always sends during the run would never offer a new one. [A later fix](a-payment-hides-a-merged-debt.md) keeps that only for an unchanged row, and only until the run is published.

**At the cutoff.** A sending learns which runs are closed before it makes its book. If the cutoff passed before that book was admitted, the old invoice was in a run that it had not reckoned with.
At first `send` saved a second book whenever its receipts named a later run than it expected. But if the sending broke off between the two at both firms, the late books stood.
Now a book's header names the run that it was made for, and the log admits it for no later one. The firm is told `Late`, also while that run has yet to close, and `send` makes the book anew.
That is so whatever the book holds, or servers would learn that an invoice has gone and another has come.
A row that had once gone ahead also counted as answered for, even in a book that came too late or was never admitted. So a sending that failed before the cutoff, and was repeated after it, did the same harm. Now only a person's word counts.
And a folder that was recovered during the run released the row, since it did not have the book that was being cleared. It now keeps the newest book's marks until that run is published.

**In a book that the folder has never seen.** Found by a review of the fix. If the old invoice left during the run, and the new one came only after `recover`, nothing was marked, and 200 were set off on a debt of 100. A second computer is in the same place.
Now, while a book that may be in a closed run is not known to be here, every row that comes or grows after it waits for that run. A failed attempt with that book's sequence number does not stand in for it.

**Three more ways,** found by a second review. In each, 200 were set off on a debt of 100.
- The new invoice was entered and sent before the old one was cancelled, and so counted as older than the gap. Now it must have been in a run beside the old one. Both firms have then confirmed both debts at a cutoff.
- The debt got back a number that it had had before, as when an old export is sent again. Now a row that returns counts as new.
- The row was held back until the old setoff's statement was erased, and both firms then recovered into new folders. Now the newest book's mark stands until a person says that the run is booked, or confirms the row.

**Tests.** `a_debt_that_is_billed_anew_in_ledgers_keeps_its_setoff` and those after it. For the servers: `a_book_is_never_admitted_for_a_later_run_than_it_was_made_for` and `servers_refuse_a_book_that_was_made_for_a_run_that_has_closed`.

## If the old number stays, or is an e-invoice

Those files are just those of new trade, and both numbers were set off. Now a new number [waits for an answer](../reading-files/asking-once.md) if it has the partner, side and amount of an invoice that is in the ledger, of an e-invoice that no note has taken back, or of one whose setoff the firm has not said to be booked.
An amount that recurs is asked about once at most. The tests are `a_debt_that_is_billed_anew_without_a_credit_note_keeps_its_setoff` and `of_an_amount_that_recurs_at_most_the_second_bill_is_asked_about`.

Models then found three gaps, which are mended. A paid e-invoice was no twin once its file had gone, so its mark now keeps its amount and date for its 30 days. A monthly bill was never asked about again, so now only gaps other than a month show that an amount recurs. And a series was asked about anew whenever all its bills had been paid, so the sheet keeps the last 128 such amounts, in six bytes each.
The tests are `an_amount_that_recurs_is_not_asked_about_again_once_all_its_bills_have_been_paid` and the two after it.

A debt is still missed if it is billed anew at another amount, a month later, at an amount that recurs more often, or after it has left an export as paid. To catch the first, every new invoice would need a question.

## Two that come together

This is open: `a_debt_that_both_firms_list_under_two_numbers_at_a_cutoff_is_set_off_once` is expected to fail. Both statements show both setoffs, so the firms can settle the difference.

We tried the same question for a pair of new numbers with one amount, which is three lines in `Twins::raise_doubts`. That scene then passed. But 18 of the other 360 failed, since they begin with two true bills of one amount, as many a firm's first export will.
So the fix works, at one question for each such pair. It is not merged, since there was no time to port those scenes and to check the tests of the pages and connectors.

A second attempt is kept as [a patch](two-together.patch). That scene passed with it, and 15 others failed for the new question. The patch has them answer it, but they have not been run since, nor have the tests on real servers, in browsers and with ledgers.
