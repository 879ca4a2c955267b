# Stalling leaders make saves slow (open)

**How it shows.** The benchmark [`abuse`](../docs/resources/abuse.md) asks that 99% of saves take under 2 s. At `54a0291`, with `--only stalls --saves-only --kept-runs 0` in a debug build on four busy cores, 76.5% did, and all took under 2.8 s.
Its limit has not been changed, so it fails. Since then a save [takes a second round of the log](bug-books-in-the-wrong-run.md) where there are cutoffs, and the benchmark has not been run again.
No saved book is lost, but one that is sent in the last seconds before a cutoff may be saved for the next run.

**The cause.** Leaders take turns whatever they have done, so two adjacent liars can hold the log for 3.2 s in every round. Slow leaders used to be banned, and [two liars could use that to stop all saves](bug-two-liars-take-over-the-log.md), which was worse.

**What might mend it.** An order of leaders that all servers work out from the final blocks alone, and in which liars cannot cost an honest server its turn. That has not been tried.

**The test.** `saves_take_under_two_seconds_although_two_leaders_in_a_row_stall` in the simulator is expected to fail. `two_leaders_in_a_row_cost_the_log_only_their_own_views` bounds the delay.
