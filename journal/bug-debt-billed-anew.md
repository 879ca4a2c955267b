# A debt that was billed anew under another number was set off again

**How it showed.** An invoice of 100 was set off in full. Before either firm had booked that, both cancelled it in their accounts and entered it under a new number. Both said truly that they had booked nothing, and 100 was set off again.
The same happened if only a part was moved to the new number, or if the run was still being cleared.

**Cause.** Setoffs are remembered by number. When the number went, its setoff had nothing to be taken from, and nobody was asked.

**Fix.** A setoff is *stranded* if it is not said to be booked, and its invoice has gone or shrunk below it. All that a closed and unpublished run may set off counts too.
Each sending holds back the rows of a ledger with that firm and side that have come or grown since, until a person says that the run is booked or confirms the rows. This is worked out from the books and statements alone, so it also holds after `recover`, and a book that may be a thief's gives no such answer.
A row does not wait for an invoice with which it has been in a run, or a firm that always sends during the run would never offer a new one. [A later fix](bug-a-payment-hides-a-merged-debt.md) keeps that only for an unchanged row, and only until the run is published.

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

**No fix for e-invoices.** If a supplier issues a debt anew, the new e-invoice names no other, and neither firm shows its program a credit note, the files are just those of new trade. The old file may stay or go either way.
An e-invoice says nothing of what is booked, so the only check would be to ask about every new one. A caller of the library is in the same place unless it marks its rows as a ledger's.

**No fix if both numbers are listed at a cutoff.** Found by a review of the fix. If both firms enter the new invoice and cancel the old one only after a cutoff, both have confirmed two debts in that run, and both can be set off.
Up to the cutoff their ledgers are, byte for byte, those of firms with a second order of the same amount, which must be cleared. The cancellation comes after the books are fixed.
To ask about equal amounts would hold back every recurring bill, and miss a debt that is split or corrected. To let each new invoice wait for a run would only move the cutoff that matters.
Both statements show both setoffs, so the firms can settle the difference.

**Tests.** In `crates/client/tests/client/accounts.rs`: `a_debt_that_is_billed_anew_in_ledgers_keeps_its_setoff` and those after it. Those `…_without_a_credit_note_…` and `…_under_two_numbers_…` are expected to fail.
For the servers: `a_book_is_never_admitted_for_a_later_run_than_it_was_made_for` and `servers_refuse_a_book_that_was_made_for_a_run_that_has_closed`.
