# An earlier export makes good a sending that failed

**Fixed by [a book without a list](../offers/a-book-without-a-list.md).** A person's files are queued before any lock is taken, and an older export cannot follow them. The test is `an_older_export_does_not_make_good_a_sending_that_was_cut_short`.

## Under the earlier design

Found by a review of [the fix for a sending that met `watch`](a-sending-that-met-watch-was-forgotten.md), on real processes.

**How it showed.** `watch` was listing a new export when a person sent a book without one of its bills. That failed with `in_use`. `watch` then saved the export with the bill, and `status` said that nothing was unsaved. When `watch` was only adding an e-invoice to files that it had read before, `status` asked for the person's files, as it should.

**Cause.** A listing that carries nothing over counts as the firm's whole book, and clears the note of files that were given and not listed. Nothing checks that its files were written after that note.

**No fix was tried,** for lack of time to test one. The note would need the time of its sending, and `watch` would clear it only with later files. Until then, repeat a sending that has failed, whatever `status` says.

**The test** is `nor_does_an_earlier_export_that_watch_reads_only_afterwards`, which is expected to fail.
