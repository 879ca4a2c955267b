# Python's `watch` said "saved" of files that it had not sent

**How it showed.** Found by a review of [the fix for lost events](watch-lost-events.md), on real servers at `5f5ce6f`. A loop over `firm.watch(file)` ended at "saved". A bill was paid and left the file.
Every later such loop was told "saved" at once and sent nothing, so the paid bill stayed in the book. A loop that ended at a "problem" got it again for ever, although the file had been put right.

**Cause.** Any event at which a loop had ended came again, before the program was started.

**Fix.** Only a setoff comes again. Other events are removed as they are given. A "saved" that an earlier call left unread is dropped, or becomes a "problem" if it held invoices back.

**Test.** `test_no_old_event_passes_for_a_new_saving_or_ends_every_loop` in `bin/gridlock-firm/python/test_watch.py`.
