# Python's `watch` lost what an unread saving had left out

**Fixed.** Found by a review of the clients that read the code, and then shown by the test.

**How it showed.** A loop ended before it had read a "saved" event with `left_out`. The next loop dropped that event, so nobody learnt that those invoices were not in the book.

**Cause.** An old "saved" event came again as a "problem" only for its `held_back`.

**Fix.** It does so for `left_out` too.

**The test** is `test_an_unread_saving_still_tells_what_it_left_out`, in `bin/gridlock-firm/python/test_watch.py`.

A review read the fix and ran its test, and it held, though an invoice that a paid row or a credit note took out was only among the event's `findings`, which did not come again.
A second review showed that on real servers. Those are now added to `left_out` (`test_an_unread_saving_still_tells_what_a_paid_row_or_a_credit_note_took_out`).
A third review tried that on real servers at `0471bbe`, with a paid row, a credit note and a correction: each was told, and only once.
