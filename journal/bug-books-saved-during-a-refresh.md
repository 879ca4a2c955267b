# A book that is saved during a refresh keeps its seeds

**Fixed in part. The rest is open, and argued to have no fix.**

**How it shows.** A book is saved after the cutoff of a run that ends with a refresh, and before that run is published. Its seeds are on all disks both before and after, so two servers' copies from before and two others' from after open it.
It may list most of the invoices of the firm's last book.

**The cause.** A refresh covers the books of its own run and earlier ones. Its list is fixed as the run begins, and a firm learns a book's new seeds from its statement of that run, which a later book does not have.

It was worse after a break-in. A request that came while an earlier one was outstanding was confirmed and ignored, so a book that had been saved between the two kept its seeds for up to 30 runs, and no refresh was due.

**What was fixed.** If a requested refresh, or a replacement's, leaves a book uncovered, that book's first run ends with another. `gridlock status` says that one is due, and which books the erasure covers.

**Why the rest stays.** Three servers' old seeds must stop opening a book, so the committee has to seal it again, and that takes time. A book that is saved after that work has begun, and before its result is published, is on the disks
both before and after. Sealing the later books in a further step only moves that moment, and a refresh after every refresh that leaves a book would never end. So the gap closes only if books are refused during it, which breaks the promise
that they are always taken. Such a book is as well off as one that is saved just after the refresh.

**The tests.** `a_book_that_is_saved_during_a_requested_refresh_is_covered_by_the_next_run` shows the fix. `a_refresh_covers_every_book_that_was_saved_before_it_was_published` is expected to fail.
