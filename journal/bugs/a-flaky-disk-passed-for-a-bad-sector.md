# A disk that failed now and then passed for a bad sector

**How it showed.** Found by a review of [the fix for a bad sector](a-bad-sector.md). On real processes at `15c3f5e`, one in 25 reads of a healthy log's store failed at random. In 600 starts, the server set it aside 12 times.
A server that stops is started again every 5 s, so that takes minutes. If such a fault hit three servers at once, the log would stay down after it had passed.

**The cause.** Two passes that failed in the same file were taken for proof, and that happens by chance, above all in the longest file.

**The fix.** The very read that failed must also fail 16 more times in a row. A disk that fails so often by chance does not get through all other files twice.

**The test.** `a_disk_that_fails_a_read_now_and_then_has_no_bad_sector`.
