# A read that failed for a moment erased a published result

**How it showed.** Found by a review of [the fix for failed reads](a-failed-read-is-misread.md). On real processes, we started all seven while reads of their runs' files failed with `EIO`, and ended that after 20 s.
All seven had erased every file of the published run, so no firm could fetch its statement any more. Without the errors, all did.

**The cause.** The scrub, which follows each start, took a read that failed for a wrong hash, and removed the file.

**The fix.** Such a file counts as missing, so it is fetched again. But it stays, and is given to peers that ask, until a good copy replaces it.

**The test.** `a_blob_that_cannot_be_read_counts_as_missing_and_stays_until_it_is_replaced`.
