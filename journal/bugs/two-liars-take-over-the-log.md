# Two liars take over the log

**How it showed.** With five honest servers up on a perfect network, two liars became the only leaders within 20 s. No book was saved and no run could be closed for the 902 s that we watched, while all said `serving`.

**The cause.** Each server *banned* a leader whose view had been slow, by voting to skip its turns for ten minutes. Liars could make an honest leader slow: they kept their blocks from it, so that it took the log for idle and waited.
They could renew a ban by delaying their own vote to skip. And only the author of a waiting entry ended its bans, so the liars took every entry but one server's. The bans also broke the consensus library's requirement that all elect the same leader.

**The fix.** The bans are gone, and leaders take turns. A patch that ended all bans when any entry had waited 5 s also stopped this attack, but would have kept a rule that liars can steer, for the sake of speed alone.
Dead servers cost no more than before, since the library skips a leader that has been silent for 3 s. Liars that stall now do so in every round.

**The cost.** 30,125 firms sent small books at 500 a second, over shared connections. Servers and firms had four cores of a busy machine, on loopback, in the development profile, and each figure is of one run.
We compared the servers of `07b5525` with the same servers and the fixes of `67b8b94` to `98570b5`. Every book was saved in all four runs.

| Two adjacent servers | Bans | All saved after | Median save | 99th percentile |
|---|---|---|---|---|
| are down | with | 60.4 s | 0.25 s | 0.63 s |
| | without | 60.6 s | 0.25 s | 0.58 s |
| vote, and withhold their blocks | with | 60.4 s | 0.41 s | 0.87 s |
| | without | 61.9 s | 3.0 s | 9.8 s |

**The tests.** `usurpers_keep_no_book_and_no_close_out_of_the_log` in `testing/adversary` plays the attack on real processes. `two_leaders_in_a_row_cost_the_log_only_their_own_views` in the simulator checks that no honest leader loses a turn.
It replaces a test that the liars lose theirs. The tests of when bans begin and end went with the bans.
