# Large uploads pushed each other out just before their ends

**Found** by a model that tested the intake of aeb6ae80.

**How it showed.** Twelve honest firms behind one address each sent 95 MB at once. After 150 s none was saved, and each server had been sent over 8 GB.

**Cause.** When memory was full, the largest and oldest message gave way, which is the upload that is nearest to its end. Long answers, and books that waited for the disk, went likewise. So could a long upload in a rush of short requests.

| Option, by reasoning | Why not, or why |
|---|---|
| Reserve the declared length, and queue the others | Nine bytes from a stranger would reserve 384 MiB. And a client hangs up when it cannot write for 20 s |
| The youngest gives way | Whoever came first and trickles shuts out all large books, for next to nothing |
| **The one that would take longest to end gives way** | Holding on still gains nothing, and the nearly finished always win |

**Fix.** In `net/src/budget.rs`, a long message that has moved in the last 5 s gives way only to another long one that will end sooner at its recent rate, or that has come further than all. The one that has come furthest gives way to none, so an estimate that is wrong cannot stop all.
Nothing is ended unless that makes enough room. A long request that has been read is safe while it waits for the disk. Once it is written its memory is given back, and it may wait longer for its receipt, since asking again means sending it again.

The twelve books are now saved in 37 s, and each server is sent 1.9 GB for their 1.1 (one run, dev profile, four cores).

**Cost.** An upload that does not fit is still sent again, so the bytes grow with the square of the overload. A stalled message keeps a long one out for 5 s, not 1. Short requests can no longer take the three quarters of the memory that moving long ones hold.
One slow upload of the largest size can keep books of over 96 MiB from its own address out until it ends.

**Tests.** `large_uploads_that_do_not_fit_together_all_end` in `crates/net/tests/calls.rs`, and two in `budget.rs`.
