# Workers that could not reach each other stopped the run

**Found** by two models, in a review of the design and in a test of runs under faults.

**How it showed.** Firewalls let servers reach all workers, but not workers each other. The night stood at 0% after 1,262 attempts, and the status said that all workers were ready. With two servers down, one broken link was enough.

**Cause.** Reach was tested between servers and workers, but shards talk from worker to worker. A failure there had no culprit, so every attempt got the same placement. The runner's README even advised that firewall.

**Fix.** [Members offer fewer machines](a-floor-under-every-run.md) when attempts keep failing, whatever the cause. The status says that the others sit out, and logs name the address that could not be called. That night then took 22 s, against 13 s without the firewall.
A worker that cannot reach its own operator's others, which [once cost five attempts](workers-in-the-simulator.md), now costs three at most while the same five sit.

**Tests.** `five_servers_end_a_night_although_a_worker_cannot_reach_its_counterparts` and those after it in the simulator, and `run/tests/fallback.rs`.

**Cost.** [Liars can leave workers idle](a-floor-under-every-run.md#what-two-liars-gain). Such a worker still costs more than one attempt, and is ready again between runs.
