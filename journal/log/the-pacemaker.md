# The pacemaker

**The problem.** The consensus library's timeouts are fixed when it starts. Ours were 1.6 s, long enough for distant servers and an idle leader's wait, and we restarted the library to stretch them.
So [two stalling leaders held the log for 3.2 s in every round](../bugs/stalling-leaders-slow-saves.md), and for 103 s after a stall. [Disks that became slow](../bugs/suddenly-slow-disks-fail-a-sending.md) cost over a minute of failed views.
The rule for stretching had gained a case for [censors](../bugs/censors-keep-timeouts-short.md) and one for [missing votes](../bugs/timeouts-grew-while-votes-were-missing.md).

**The design** is in [the docs](../../crates/consensus/README.md#time). Leaders still take turns. The library gets timeouts of years, and a clock on which such a wait ends when our pacemaker says. The restarts and both cases are gone.

| Change | What it gains by itself, calculated |
|---|---|
| A leader's wait for entries runs from the last block, and is no part of the timeout | The timeout need not cover 750 ms of idling. Two stalling leaders share one wait, and the next leader proposes at once: 0.5 s of a busy round. |
| The timeout is 250 ms and four measured laps | Two stalled views take 1.1 s at a round trip of 50 ms, where they took 3.2. Slow disks are followed after two votes. |
| Backoff counts only losses beyond the two worst leaders' | One rule for stalls, censors and missing votes: a view that never ends is one loss. |
| Backoff has a ceiling that two servers cannot raise | The pause after four minutes of failed views is two timeouts of 2.5 s, not of 51. |

## The argument

**Safety** does not depend on time. Simplex allows a vote to skip at any moment before the vote to make final, and the library and the vote log still enforce that. Who leads, what is voted for and what is stored are unchanged.

**Liveness.** Suppose that five honest servers reach each other within some bound, but no honest leader's block gets into the log. If no block at all becomes final, then after a round every server counts every view as lost, and doubles its timeout.
If only liars' blocks do, every honest view was skipped, so at least three honest servers timed out in it. Of those fifteen losses a round, some server has three, and doubles.
The ceiling grows with the time for which backoff has been needed, so timeouts pass any bound under 2 minutes.

**Two liars cannot lengthen it much.** A lap needs four of six peers, so it is at most the slowest honest peer's. Their own lost views and late blocks are left out.
They can make an honest leader late, by keeping their block from it and sitting on its query. That is worth about 0.9 s, and backoff ends once the timeout covers it.
They cannot make servers disagree on whether the log is idle, since each goes by its own entries alone. Nor does a block that is both skipped and voted for set the next leader's wait against the others', since all count from it.

**They can shorten it,** to that of the second quickest honest peer, by witnessing at once and not voting. Backoff repairs that. Its ceiling is at least twelve times what the slowest peer takes to witness a vote, and no liar can lower that.
They can raise it, but a ceiling alone lengthens nothing: honest leaders' views must fail too. While a third server is down they can see to that, but then one of them is in every lap, so they had the ceiling already.

## Hidden slowness

At first the ceiling knew nothing of the slowest peer, and beyond 2.5 s the log stood still for a hundred times what a view needed. We had thought that the price of making a staged stall cheap, and had missed the last sentence above.
In `two_liars_cannot_hide_that_honest_servers_are_slow`, syncs suddenly take 1.5 s at one or two honest servers, and two liars cast no votes. This is how long the first save takes, on one seed:

| | One slow server | Two |
|---|---|---|
| Before | 369 s | 634 s |
| The ceiling follows the slowest witness | 141 s | 234 s |
| Backoff also goes at once to the third longest view of the last round | 67 s | 86 s |

The second step helps because skipping a view needs the slow servers' votes too, so each step of doubling cost five slow views. Liars who vote to skip take that away, but make the failed views quick.
We took that length once and not twice, or servers could double each other's timeouts. A client gives up after 60 s, so that first sending had to be repeated, until [the pacemaker looked at who has voted](../bugs/slow-disks-beside-liars.md).

We also built a cut of the backoff when an absent server comes back. It changed nothing, 16.7 s against 16.5, and was dropped.

## Far apart

The slowest of ten saves in the simulator, on one seed, without cutoffs:

| Round trip | 50 ms | 100 ms | 150 ms | 300 ms |
|---|---|---|---|---|
| All honest | 0.5 s | 1.3 s | 1.5 s | 2.7 s |
| Two leaders in a row stall | 1.8 s | 2.7 s | 3.2 s | 5.3 s |

**This is open.** A liar's view must be given as long as an honest one may need, which is three to four and a half round trips, since each vote is witnessed before it leaves.
A shorter timeout for a block that has not come would improve this table, but not against liars who send theirs just in time. Only receipts that need no log would, and those could not say for which run a book counts.

## Measured

In the simulator, with a round trip of 50 ms, on one seed each. The figures before are from the pages above, and those for disks were on real servers. The simulated journal of votes has no delay, so real disks will take longer.

| | Before | Now |
|---|---|---|
| Slowest of ten saves beside two stalling leaders | over 2 s | 1.8 s |
| Longest pause after four minutes of failed views, with two stalling leaders | 103 s | 6.2 s |
| The same with two servers down | 21 s | 2.1 s |
| A save when all syncs suddenly take 400 ms | 80 s | 8 s |
| The same with 1.5 s, and two servers down | 112 s | 34 s |

On real processes we had six cores for all servers and firms, shared with other work, on a machine whose load was four to seven times its cores. So these runs are at lower rates than the rush of 500 firms a second, or over shared connections.

| Scene | Firms a second | Saved within 2 s | 99th percentile |
|---|---|---|---|
| `abuse --only stalls`: two lying leaders, no cutoffs | 100 | 100% | 1.2 s |
| The same | 250 | 99.9%, 98.3% | 1.8, 2.1 s |
| The same, while the simulator's tests ran on those cores too | 250 | 2% | 25 s |
| Uneven firms in random order, cutoffs, shared connections, and a server killed halfway | 500 | 100% | 0.9 s |
| The same, with the largest firms first | 500 | 96.6%, 99.5%, 92.7% | 2.8, 1.9, 3.2 s |
| That at `e52517d6` | 500 | 97.4%, 98.4% | 2.3, 2.1 s |
| A million members, uneven firms in random order, cutoffs, shared connections, two servers down | 1,500 | 100% | 0.9 s |
| The same, with the largest firms first | 1,500 | 51%, 78% | 9.5, 7.0 s |

`gridlock simulate` plays firms in order of first appearance, so its first 500 of 30,000 hold a third of all slots. In the runs that we broke down by time, all slow saves began in the first 6 to 14 s, and none at the kill.
A save took a server 0.7 ms of processor at 500 a second, and 0.4 to 0.5 ms at 1,500.

## What failed, and what we did not build

- **Five laps, with three of the server's own syncs in each.** The slowest save took 2.002 s. A view took 0.22 s of its 0.67, and with syncs of 1.5 s it took 9 to 12 of its 38.
- **Fixing the timeout as the view begins.** With syncs of 1.5 s and five voters, one of them had not yet seen two slow laps. It skipped a view, the others waited theirs out, and the save took 78 s. A server now waits for its votes under way, and looks again.
- **Skipping a leader after a time of silence alone.** With slow disks all are silent for seconds, and a live leader was skipped. Two views must pass too.
- **A ceiling from what peers say that they need.** It would pass our tests, whose liars only withhold. But a liar would simply claim a minute. Not built.
- **Shorter timeouts or fewer turns for leaders that have failed.** [Liars can steer that](../bugs/two-liars-take-over-the-log.md), or end their views just in time. Not built.
- **Several leaders at once, as in Narwhal or Mysticeti.** The order still waits for one leader's timeout, and it would replace the library and the rollback protection's argument. Not built.
