# The log's timeouts grew while it was votes that were missing

**How it showed.** Found by a review of the servers, by reading, and shown in the simulator. For four minutes three servers answered queries but got no vote out. All stretched their timeouts to 32 times the shortest, and two stalling leaders then held the log for 103 s.

**The cause.** Timeouts doubled whenever five servers reached each other and no block became final. But if no view ends at all, not even by five votes to skip it, no timeout would help.

**The fix.** They double only if two views have ended since the last final block, and the server has voted in a new one while it waited.

**The tests.** `the_log_is_quick_again_after_a_long_stall_although_two_leaders_stall` fails without the fix. `books_are_saved_although_every_sync_takes_two_seconds` shows that timeouts still grow, and `stretched_timeouts_end_once_blocks_come_quickly` that they return.

**What remains.** After a stall in which views do fail, [the same 103 s](stalling-leaders-slow-saves.md). Two liars can bring that about while a third server is down.
