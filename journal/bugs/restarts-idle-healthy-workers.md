# Two restarts of a member, or liars, idled healthy workers

**Found by** a model that checked [the fall to fewer machines](../committees/a-floor-under-every-run.md), on real servers. That fix caused it.

**How it showed.** With two servers down, a member was restarted twice between checkpoints. All five workers sat out the rest of the run, whose result was right. By reading, liars who made honest members blame each other could do the same to the honest five.

**Cause.** `machines_for` counted every abort whose suspects sit again, whatever had failed and whoever else had sat.

**Fix.** A machine that plainly died, paused or had a local error counts as a quarter of an abort, since fewer machines are no cure for that. To tell the two apart, a shard reports a silent counterpart as `Unreachable`, a second after the servers would have noticed a stopped machine.
The log has always treated that complaint as it does `Silent`. And nothing counts against a committee until it has failed itself.

Not to count such failures at all would let a run's end rest on a diagnosis again. To forget the count at each restart would not cover pauses and outages.

**Tests.** `restarts_and_outages_of_servers_idle_no_worker` in the simulator, and `a_member_that_restarts_or_fails_seven_times_…` and `liars_who_make_honest_members_blame_each_other_…` in `run/tests/fallback.rs`.

**Cost.** A link between workers that falls silent is noticed a second later. A fault of most workers that [the test of their links](workers-that-cannot-reach-each-other.md) misses costs each of the 21 committees an attempt, or four if it looks like a machine's death.

**What is left.** After two aborts of one committee for no plain reason, or eight plain ones, workers stay idle for the rest of the run even if the fault has passed. A flood can cause that. Only a new attempt places shards anew, and no vote ends one without blame.
`workers_are_tried_again_after_a_long_time_without_a_fault` is expected to fail.
