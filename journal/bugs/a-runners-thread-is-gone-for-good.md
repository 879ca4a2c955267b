# A runner's thread that panicked was gone for good

**How it showed.** For 10 s the system refused new threads. The thread that computes panicked, the process went on and said `serving`, and it never computed again. With three such servers the run waited for ever.

**The cause.** The node's tasks were watched, and the runner's six threads were not.

**The fix.** Each begins again a second after a panic. It takes all that it needs from the log and the disk, as after a crash, so a member complains and does not join its old attempt again.

**The test.** `a_run_finishes_although_every_members_thread_has_panicked`.
