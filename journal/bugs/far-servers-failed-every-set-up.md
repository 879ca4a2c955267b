# Servers that were far apart failed their set-up, and lost their workers

**Found by** a model, as it wrote the simulator's trial `hard_nights`.

**How it showed.** At a round trip of 1.5 s no worker was ever ready. If the round trips grew to that in a run, seven healthy servers went through over 70 committees, and had not finished after a quarter of an hour.

**Causes.** A worker's calls had 2 s, the members' calls to it 1.5 s, and a call between members 5 s, where a handshake takes two round trips. The calls of a set-up earn no time, so once the reserve was spent they had 3 s in all. And round trips were measured only as a run began.

**Fix.** A call that runs out of time gets twice as long, up to the 20 s after which a port hangs up. A committee has twelve round trips more in hand, and two more of grace, by the round trip that liars cannot lengthen.
Once every committee on hand has failed, round trips are measured again in each attempt. They count if they have doubled and grown by 10 ms, since less may be the run's own load, and [would give liars time](../committees/least-waste.md#what-the-search-changed).

**Tests.** `workers_have_shards_at_a_round_trip_of_one_and_a_half_seconds`, `routes_that_become_long_in_a_run_are_measured_once_each_committee_has_failed`, and `hard_nights`.

**Cost.** At a round trip of 20 ms, each of the liars' 20 committees can sit 0.24 s longer. Routes that grow long in a run still cost a round of committees.
