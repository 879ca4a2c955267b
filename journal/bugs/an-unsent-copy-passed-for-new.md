# A copy of an export that was never sent passed for a new one

**Found by** a model, in its review of [the questions](../reading-files/asking-once.md). **Fixed in part.**

**How it showed.** A bill came and was paid between two sendings. A copy of an export from that time put it on offer.

**Cause.** A copy has a new time, and neither its contents nor that bill were known.

**Fix.** Dates of issue keep time too. If an export's newest invoice is older than the last one's, its new rows wait as `old_export`, until an answer or an export with other contents.

A copy that lies beside its original counts from the original's time, even if that was never sent.

**Tests.** `a_copy_of_an_export_that_was_never_sent_is_asked_about_if_it_ends_before_the_last` and `a_copy_beside_an_export_that_was_never_sent_counts_from_when_that_was_written`.

**Cost.** A question if the newest invoice is paid just as an older one is entered.

**What remains.** A copy that comes alone, and is newer than all that was sent, has the bytes and the time of a quiet firm's true export. In both histories the earlier books and statements are the same too, so no rule that reads those can offer the one and stop the other. A file's time of birth is also the copy's. To date every export by its newest invoice would end all offers of such a firm. `a_copy_of_an_export_that_was_never_sent_counts_from_when_that_was_written` is expected to fail.
