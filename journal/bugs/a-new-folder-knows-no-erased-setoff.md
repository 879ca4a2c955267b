# A new folder knows nothing of an erased setoff whose invoice had gone

**Fixed by [a book without a list](../offers/a-book-without-a-list.md).** Nothing is offered until the firm has booked past the missing statements, so no book has to carry them. The test is `a_debt_that_is_billed_anew_stays_held_back_in_a_new_folder_after_its_statement_is_erased`.

## Under the earlier design

Suspected by the model that wrote [the fix for third numbers](a-debt-came-back-under-a-third-number.md), and shown by a review of that fix on real servers, with the client of `cb1e896`.

**How it showed.** Invoice 1 is set off, and both firms cancel it without booking that. They go on sending until the statement is erased, 35 runs later, and both recover into new folders. Only then do they enter the debt anew as 9. It was not held back, and could be set off again. `status` only said that older setoffs may be missing.

**Cause.** A book told of old setoffs only in its rows, and no row was left to carry a mark.

**Fix.** Each book's backup now carries the firms and sides with which a setoff is stranded, and the last run of that. A folder that lacks erased statements holds back the ledger's rows with those firms, as the old folder would, until that run is booked or a person confirms. Its own books hand the list on.
The backup's length is the same. If the list has no room, the book says that it was cut short, as for all else that it remembers. A backup that lacks only this field is still read, but tells of no such setoff. One of `c01a30e` lacks another too, and [counts as cut short](a-takeover-dropped-three-things.md).

**The test** is `a_debt_that_is_first_billed_anew_after_its_statement_is_erased_is_held_back_in_a_new_folder`. It failed without the fix.

A review reran the case on real servers at `0471bbe`, and it held, also with `watch`, after a new key and in a third folder. With the client of `c01a30e` the debt was set off twice. New trade went ahead once the run was booked or a person had confirmed. The changed test is as strict.
By reading, the backup's length does not depend on the list. But the list is lost with a book that has no room for it, or that a thief has replaced. A new folder then asks only about invoices that may be old, so a debt that is entered anew with a later date can still pass. No test shows that.
