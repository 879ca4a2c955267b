# A failed read left old seeds on the disk

**How it showed.** Found by a review of [the fix for failed reads](a-failed-read-is-misread.md), by reading, and shown in unit tests.

- If the task that overwrites leftover seeds of books after a start met an error, it gave up with a warning. The seeds stayed, and the server never said that it had erased, for as long as it stayed up.
- A file of a run's seeds that could not be read was replaced without being overwritten. Its blocks outlived the next refresh, although the server said that it had erased.

**The cause.** Nothing tried the first again but the next start. And only a file that failed its check was erased before a repair.

**The fix.** Such an error fails the store, as one in a compaction does: the server starts again, and rebuilds the store if it is damaged. And an unreadable file is overwritten, if the disk lets it, once its replacement is synced.

**The tests.** `a_store_that_cannot_overwrite_its_leftover_seeds_fails` and `a_copy_that_could_not_be_read_is_overwritten_before_it_is_replaced`.
