# An edit revived a book that a cut in its quota had ended

**Fixed.** Suspected by a review of the fix for [expired books](an-edit-revives-an-expired-list.md), and shown on real servers at `c01a30e`.

**How it showed.** A firm was told that its book takes no part in further runs. Once it had room again, withdrawing one invoice saved all the others anew, although they may have been paid meanwhile.

**Cause.** An edit was kept back only from a book that had expired, and [an ended one is not called so](an-ended-book-was-called-expired.md).

**Fix.** It is kept back from both, here with `book_ended`, and `status` does not say that the ended book may be used.

**The test** is `neither_an_edit_nor_watch_brings_back_a_book_that_a_cut_quota_ended`.

A review of the clients showed it on real processes too, where a paid bill of 1,000.00 was set off.

After the fix, another review tried a withdrawal, a pay day, an addition and `watch` on such a book, on real servers. None brought it back.
