# A book that is saved during a refresh keeps its seeds

**This is open.**

**How it shows.** A book is saved after the cutoff of a run that ends with a refresh, and before that run is published. Its seeds are on all disks both before and after, so two servers' copies from before and two others' from after open it.
It may list most of the invoices of the firm's last book.

**The cause.** A refresh covers the books of its own run and earlier ones. Its list is fixed as the run begins, and a firm learns a book's new seeds from its statement of that run, which a later book does not have.

**What was done.** `gridlock status` now says which books the erasure covers. A request or a replacement already brings a further refresh for every book that was admitted before it.
We did not attempt a fix in the code. Sealing the later books again would need another way to give firms their new seeds, and would still miss those that come while the refresh is computed. Closing the gap takes either refusing
books for that time, which breaks the promise that they are always taken, or a refresh that needs no run.

**The test.** `a_refresh_covers_every_book_that_was_saved_before_it_was_published` is expected to fail.
