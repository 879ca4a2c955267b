# A server says that it serves while its votes do not get out

**How it showed.** A server whose messages no longer reached its peers went on following the log by its queries, and said `serving`. Nothing showed that it was faulty until two others crashed and the log stopped.

**The cause.** The health looked only at whether the log moved and whether peers answered queries, which take another connection than votes.

**The fix.** Every new vote must be witnessed by four peers before it leaves. A server that has had none witnessed for 10 s says `paused`, and why. That also covers a disk that hangs, and a consensus library that is not running.

**The test.** `a_server_whose_votes_do_not_get_out_does_not_say_that_it_serves` in the simulator.
