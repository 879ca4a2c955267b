# A newer book's credit notes and padding were dropped

**How it showed.** Found by a review of the clients, but for the second.
- A thief's book left out a credit note that the firm's earlier books carried. After `recover`, nothing held back an invoice that replaced the credited one.
- A new folder with a new key, which sent its files without `recover`, took over no credit note at all. Found by a review of that.
- A second computer saved a credit note while the first was sending. The first replaced that book, and offered the replacement.
- A sending that replaced a newer book went back to the folder's own padding, so servers saw the size that the other computer had hidden.

**Cause.** Credit notes were taken from the newest book alone. A list was marked only when it was given. Padding was taken over only by `recover`.

**Fix.** If the newest book is under an earlier key, the credit notes of all such books that are kept count, in a folder that recovers or has saved no book. A list is marked again when a sending meets a book that was not known.
Replacing a book keeps at least its padding.

**A later fix.** A thief could still drop a credit note that was in no book which servers keep. Such a book leaves a gap among the sequence numbers, and the folder then [asks about every partner](thief-locked-a-firm-out.md) in the kept books.

**Tests.** `a_thief_cannot_drop_a_credit_note_that_has_been_in_a_run`, `a_credit_note_in_a_book_that_is_saved_during_a_sending_holds_back_what_may_replace` and `a_book_that_replaces_a_newer_one_hides_as_much`.
`a_thief_cannot_drop_a_credit_note_that_came_since_the_last_run` shows the later fix.
