# A book that is saved during a refresh keeps its seeds

**Fixed in part. The rest is open, and argued to have no fix.**

**How it shows.** A book is saved after the cutoff of a run that ends with a refresh, and before that run is published. Its seeds are on all disks both before and after, so two servers' copies from before and two others' from after open it.
It may list most of the invoices of the firm's last book.

**The cause.** A refresh covers the books of its own run and earlier ones. Its list is fixed as the run begins, and a firm learns a book's new seeds from its statement of that run, which a later book does not have.

It was worse after a break-in. A request that came while an earlier one was outstanding was confirmed and ignored, so a book that had been saved between the two kept its seeds for up to 30 runs, and no refresh was due.

**What was fixed.** If a requested refresh, or a replacement's, leaves a book uncovered, that book's first run ends with another. `gridlock status` says that one is due, and which books the erasure covers.

**Why no refresh can cover all up to its publication.** Publishing is one entry in the log, and deals no secret. Whatever opens a book just after it must be on five disks just before, or a power cut would lose the book.
So two disks from just before and two others from after are as good as four from after, and open even the books that the refresh does cover: the new seeds and the files under them are attested before the publication.
Every refresh therefore has a stretch in which a seized disk counts both as before and as after, like the update phase of Herzberg and others. A book that is saved within it loses nothing by keeping its seeds, against any adversary
that such a refresh could stop. Even refusing books during a refresh would not remove that stretch.

**What could still be gained.** Ours begins at the run's cutoff, and could begin as late as the dealing of the new seeds, which is hours later at full size. We have not built the one way to move it, have tried two ways around it in the rules, and have thought two more through:

- Fix the list of books at the dealing. A later book's link would have to be kept for its first statement, and its slots sealed again without being in the run. That is a second protocol, and the stretch stays.
- Follow every scheduled refresh with another, as a requested one is. The test below still failed, since the book keeps its seeds until the second is published, and that has a stretch just as long. It would double the cost, and leave firms one night to have a statement attested. We [adopted it later](../charter/safer-defaults.md) all the same, once servers kept their roots.
- Refuse books while a refresh is under way. No book is then left out, but for the hours of that run no firm can save one, not even to withdraw a paid invoice, and a run that pauses stops all saves. We did not keep it.
- Refuse all but withdrawals. Servers must not be able to tell one from another book, and it is a whole book with new seeds too.
- Have the firm deal a second set of seeds for afterwards, or have `watch` send again. Disks from before would hold both sets, and a firm that is away sends nothing.

[Sealing the disks](a-server-that-missed-a-refresh.md) would stop somebody who only takes disks, but not one who breaks into running servers.

**The tests.** `a_book_that_is_saved_during_a_requested_refresh_is_covered_by_the_next_run` shows the fix. `a_refresh_covers_every_book_that_was_saved_before_it_was_published` is expected to fail.
