# One server saw whether a firm's invoices had changed between two sendings

**Fixed by [a book without a list](../offers/a-book-without-a-list.md), and for a retry by [a nonce](paid-bills-that-came-back.md#what-servers-see).** Every sending makes a new book. After a quarter of the limit `watch` sends hourly and before the cutoff. The test is `servers_cannot_tell_whether_a_list_has_changed_however_often_it_is_sent`.

## Under the earlier design

Found by the check of the promises, on real servers at `640f95c`.

**How it showed.** `watch` sent an export that was written anew eight times. From its own disk, one server told rightly each time whether the invoices had changed, whatever the padding. A supplier who works with that server could also test a guess of another firm's e-invoice.

**Cause.** On one day and for one run, a list that had not changed was sent as the very same book. That spares the charter's `max_books_a_run`.

**Fix.** Every sending makes a new book, until a quarter of that limit is used. By default that is 25 of 100, which covers an hourly export.

**What is left.** After that, an unchanged list is the same book again. Otherwise an export that is rewritten every few minutes would use up the limit, and a paid bill could then not be withdrawn, which is worse.
A review of the fix found, by reading, that the supplier's attack is only put off: each file that it puts into the watched folder causes a sending, so it can use up the 25 itself.
Spacing the sendings out instead would let a withdrawal miss the cutoff. The operators can raise the limit.
A retry of a sending that was not admitted is also the same book if nothing has changed, since servers keep only two such books of a firm.

**Tests.** `a_list_that_has_not_changed_goes_as_a_new_book_and_leaves_room_for_a_withdrawal`. Expected to fail is `servers_cannot_tell_whether_a_list_has_changed_however_often_it_is_sent`.
`four_receipts_are_not_saved_and_the_retry_is_the_same_book` asserted the leak as right. It is replaced by `…_and_a_retry_changes_nothing`, with the same faults. That compares the slots and the backups of both books in the clear.
