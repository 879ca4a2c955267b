# Stalling leaders make saves slow

**Fixed** by [the pacemaker](../log/the-pacemaker.md). The three tests that this page expects to fail now pass. The rest describes the log before that.

**How it shows.** The benchmark [`abuse`](../../testing/README.md#a-night-under-abuse) asks that 99% of saves take under 2 s. At `54a0291`, with `--only stalls --saves-only --kept-runs 0` in a debug build on four busy cores, 76.5% did, and all took under 2.8 s.
Its limit has not been changed, so it fails. Since then a save [takes a second round of the log](books-in-the-wrong-run.md) where there are cutoffs, and the benchmark has not been run again.
No saved book is lost, but one that is sent in the last seconds before a cutoff may be saved for the next run.

**The cause.** Leaders take turns whatever they have done, so two adjacent liars can hold the log for 3.2 s in every round. Slow leaders used to be banned, and [two liars could use that to stop all saves](two-liars-take-over-the-log.md), which was worse.

**What was tried.** A liar need not fail in its view: it can end it just in time, and no final block shows that. So an order of leaders that is worked out from the final blocks would not help, and we tried shorter timeouts.
We cut a view from 1.6 s to 0.55 and a proposal from 1.2 s to 0.4, with an idle leader's wait to match. These are the slowest of 40 saves in the simulator, on two or three seeds each, with the log of `194d83cd`.

| Round trip, and added time of a sync | Liars | As it is | Shorter |
|---|---|---|---|
| 50 ms | two | over 2 s | 1.6 to 1.9 s |
| 200 ms | none | 1.9 to 2.0 s | 1.9 s |
| 200 ms | two | 4.5 to 5.2 s | 3.5 to 4.4 s |
| 200 ms, and 30 ms | none | not run | 5.1 to 10.1 s |
| 200 ms, and 50 ms | none | 2.8 s | 2.7 to 2.8 s |
| 200 ms, and 50 ms | two | 6.0 to 6.1 s | 6.6 to 7.3 s |

So the limit is met nearby, but honest servers that are far apart then miss views, and are at times slower than under this attack. `five_voters_of_whom_some_have_restarted_do_not_stall_the_log` failed too, whose limit is four views.
Where honest views only just fail, a liar that proposes at once could also be the only leader that succeeds, and timeouts are stretched only when no block is final. We did not keep the change.

**After a long stall it is worse.** Found by a review of the servers, by reading. While five servers reach each other and view after view fails, timeouts double, to 32 times the shortest after about 200 s. They return to the shortest after eight quick blocks.
In the simulator, after such a stall of 240 s, two stalling leaders held the log once for 103 s. Two servers that were down held it once for 21 s, since their turns are skipped only after a silence that is stretched too.
The stall itself needs a third fault, or disks or links that are all slow.

[A stall in which no view ends no longer stretches them](timeouts-grew-while-votes-were-missing.md). That does not stop two liars, who can let views end and fail while a third server is down, and so play a slow spell exactly.
Until blocks have come quickly, a leader that stalls cannot be told from that spell, for which the long timeouts are needed. We tried a return to the shortest after one quick block, and both pauses stayed as long.
`the_log_is_quick_again_after_many_failed_views_although_two_leaders_stall` and `…_although_two_servers_are_down` are expected to fail.

**The test.** `saves_take_under_two_seconds_although_two_leaders_in_a_row_stall` in the simulator is expected to fail. `two_leaders_in_a_row_cost_the_log_only_their_own_views` bounds the delay.
