# A firm was told that its book had expired, and it was then set off

**How it showed.** Found by a review of the operator's tools, on real servers at `15c3f5e`. When a book's last run closed, `watch` said that it takes no part from the next run on. The operators abandoned that run, which then does not count, and 60.00 was set off in the next.
A firm that had believed the message might have paid.

**Cause.** A book was called expired from the close of its last run, although an abandonment moves that run until it is published.

**Fix.** It is called expired only once none of its runs can be abandoned. Until then the firm is told that it may stand for one more (`book_ending`).

**Test.** `a_book_is_not_called_expired_while_an_abandonment_could_bring_it_back`.
