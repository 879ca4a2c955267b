# Two stalls of about ten seconds

Soon after [the log was made cheaper](../log/a-cheaper-log.md), saves were seen to stall in two places. We suspected the new pacing both times, and it was the cause of neither.
All figures are from the simulator, with 40 seeds unless we say otherwise.

## A save at the cutoff

With one server down, a firm sent book after book across the nightly cutoff. The simulator's clocks are up to 10 s off.

| Code and conditions | Seeds with a save of 7 s or more | Slowest save |
|---|---|---|
| With the pacing, while a liar floods the log | 24 | 15.1 s |
| Before the pacing (5f20a97) | 23 | 15.5 s |
| With the pacing, and no flood | 24 | 16.4 s |
| With the pacing and the flood, and no cutoff | 0 | 1.2 s |

Every slow save began within a second after the third of the six clocks passed the cutoff, and ended within two after the fifth did. The log made blocks throughout.
Three servers had stored the book before the cutoff by their clocks, and three after it, so no four agreed on its run, and it waited for the close. That is [the rule](../../docs/cutoffs.md#while-a-close-is-late),
and the wait is as long as the clocks disagree. We left it. A server could attest again as soon as its own clock passes the cutoff, which would end the wait at the fourth clock and not the fifth, and gain nothing where clocks are synchronised.
Since [books are dated by sightings](books-in-the-wrong-run.md) it does end at the fourth. `a_save_waits_at_a_cutoff_only_from_the_third_of_six_clocks_to_the_fourth` holds the system to this, and to no wait at all when the clocks agree.

## Five voters whose bans differ

Bans have since been [removed](two-liars-take-over-the-log.md).

A fault campaign on real processes killed pairs of servers in turn, and the log stood still five times for 10 to 23 s. The machine was overloaded and its disk slow, which seemed to explain it.
But with fast disks the simulator stalled too. In each seed eight pairs of servers crash in turn, for 12 s each.

A leader whose view is slow is *banned*: each server that saw it votes to skip that leader's views for ten minutes. So a server that was down stays banned after it returns, but only by those that have not restarted since.
With seven voters that does no harm. With exactly five, a block needs every vote, and so does skipping a view, which its leader does not vote for until it has timed out. One ban therefore cost a view its 1.6 s, and the other servers then banned
that honest leader too. After four such views the servers took the network for slow, and restarted the consensus library with longer timeouts, which cost up to 6 s more.

| Option | Result |
|---|---|
| As it was. A ban ended after two views were skipped in vain, or once an entry had waited 5 s | On 15 seeds the log stalled for 8.7 to 12.4 s |
| End a leader's ban if, without that leader, fewer than five servers are reachable | **Taken.** The longest stall is 5.8 s, of which 4 s pass before a peer is missed |
| Miss a peer sooner | Not tried. Under a flood, honest peers' late answers would then free the liars |
| Agree on bans in the log | Not tried. It changes the replicated state, and cannot act while the log stands still |

A liar gains nothing by the new rule, since the five honest servers can skip it without its help. But two liars that answer and do not vote leave things as they were.
The test, `five_voters_whose_bans_differ_do_not_stall_the_log`, fails on its first seed without the change.

Slow disks stall five voters as well. Before the change, 12 s in which every sync took 0.5 s stopped the log for 13 to 17 s, and with 1.5 s for up to 28 s (nine seeds). After such a spell, a view that was lost
must still run into its stretched timeout. We cannot say how much of the campaign's stalls was due to each cause.

## A hang of the simulator itself

While we tried other seeds, the simulator's test program hung once in 30 starts, until a debugger's signal woke it. The thread of the next test was asleep on a lock, and no simulation was running.
We did not see which lock. But the simulator replaces the `futex` system call, so a simulated thread that released a lock never woke a real one, and the standard library takes a static lock whenever a thread starts or ends.
For static locks, the simulator now also makes the real call.
