# Workers that could not reach each other stopped the run

**Found** by two models, in a review of the design and in a test of runs under faults.

**How it showed.** Firewalls let servers reach all workers, but not workers each other. The night stood at 0% after 1,262 attempts, and the status said that all workers were ready. With two servers down, one broken link was enough.

**Cause.** Reach was tested between servers and workers, but shards talk from worker to worker. A failure there had no culprit, so every attempt got the same placement. The runner's README even advised that firewall.

**Fix.** [Members offer fewer machines](../committees/a-floor-under-every-run.md) when attempts keep failing, whatever the cause. The status says that the others sit out, and logs name the address that could not be called. That night then took 22 s, against 13 s without the firewall.
A worker that cannot reach its own operator's others, which [once cost five attempts](../testing/workers-in-the-simulator.md), now costs three at most while the same five sit.

**Tests.** `five_servers_end_a_night_although_a_worker_cannot_reach_its_counterparts` and those after it in the simulator, and `run/tests/fallback.rs`.

**Cost.** [It idled healthy workers](restarts-idle-healthy-workers.md).

## One attempt, and only the worker at fault

That left such a worker two or three attempts, and then had every healthy one sit out. So once an attempt has failed in a way that a link could explain, each worker calls all other machines of the committee before the shards are placed, and asks each for 64 KiB.
A worker is left out if three members miss it, or it misses three, or a sibling. In a committee that has failed before, so is one that misses a machine which its siblings reach, and then both ends of any link that is still broken.
We first did that in every committee. But two liars could then have idled all workers for a night, with one complaint and by taking no calls from them. The fall to fewer machines remains beneath all this.

| In the simulator, one worker | Attempts lost before | Workers named | Now |
|---|---|---|---|
| reaches no other operator's worker | 2 | 5 | 1 attempt, 1 worker |
| reaches none of its two siblings | 2 | 10 | The same |
| reaches no worker of one operator | 3 | 10 | The same |
| loses large packets | 2 | 5 | The same |
| Three workers of seven operators reach no others | 19 | | 1 attempt |

To test before every attempt would lose none. But a busy machine that answers late would cost a healthy night its workers.
The test sends zeros between public addresses, so it shows nothing of any book. It takes about five round trips, or 1.5 s more if a link is broken. A liar's addresses are then called by each honest worker too.

**What is left.** With seven up, single broken links cost an attempt each until a committee is found that has none, and a whole round if every one has some. `three_broken_links_between_workers_cost_three_attempts_at_most` is expected to fail.
