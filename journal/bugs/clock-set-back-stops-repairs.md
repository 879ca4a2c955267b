# A clock that is set back stops repairs

**How it showed.** A server whose clock was an hour fast was set right, and fetched no book for the next hour. It said `catching up` or even `serving`, and could sit in no committee. Nor did it report a stalled log.

**The cause.** `Platform::now` was the wall clock, because the consensus library's runtime has no other. The queue of repairs waited for its first item to be half a second old. Mutes, rate limits, who counts as reachable, and the library's own timeouts used the same clock.

**The fix.** The runtime is wrapped in one whose clock is monotonic (`consensus/src/steady.rs`), for our code and the library's alike. Only `Platform::unix_ms` reads the date. The runner and the listeners used the monotonic clock already.

**The tests.** `clocks_that_keep_stepping_hold_up_neither_repairs_nor_the_log_nor_the_status` steps the clocks of real processes by an hour, ten times a second, back and then forward.
The simulator could not see the bug, since its clocks' errors moved only the date. That is now true of real servers too, and `disks_are_replaced_while_every_clock_keeps_stepping_either_way` checks that nothing waits on the date.
