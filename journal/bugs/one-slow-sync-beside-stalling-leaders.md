# One slow sync beside two stalling leaders made a save take over 2 s

**Fixed for leaders who show no block.** Found by a model that ran the simulator's tests after a new thread had shifted their schedule.

**How it showed.** `saves_take_under_two_seconds_although_two_leaders_in_a_row_stall` failed at 2.2 s. On 30 seeds its slowest save took 1.78 to 2.16 s, and over 2 s on four.

**Cause.** The two stalled views left 0.2 s to spare, and one simulated sync in a hundred takes up to 0.3 s. A view got time for three laps of voting even if there was no block to vote on.

**Fix.** While the block has not come, the timeout is three laps shorter, and at most 250 ms. The limit keeps it nearly whole where disks are slow, since a leader may then enter its view laps after the others. Backoff is not shortened, so [the argument for liveness](../log/the-pacemaker.md#the-argument) stands.
The same 30 seeds now take 1.32 to 1.66 s. The test is unchanged. Another model reviewed the change, but only after it was merged.

**What it costs.** An honest leader's block has up to 250 ms less in which to arrive, and always 250 ms and a lap.

**What remains.** A liar that sends its block and holds back its vote still gets the whole timeout, and so by calculation the earlier figures.
