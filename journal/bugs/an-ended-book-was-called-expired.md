# A book that a cut in its quota had ended was called expired

**How it showed.** Found by a review of what firms are told, by reading, and shown on real processes. The firm was told that its book had expired, and to send it again, which the quota refuses. While the book's last run was unpublished,
it was told that an abandonment would bring the book back, which none does.

**The cause.** The firm's program looked only at the book's last run, and not at the account's list of ended books.

**The fix.** `status`, `watch`, the page and the Python module say that the quota was cut. For programs that is `was_ended`, or the code `book_ended`. `has_expired` is then false.

**The test.** `watching::a_book_that_a_cut_quota_ended_is_called_neither_expired_nor_about_to`.
