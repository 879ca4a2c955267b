# Two restarts of a member idle healthy workers (open)

**Found by** a model that checked [the fall to fewer machines](a-floor-under-every-run.md), on real servers. That fix caused it.

**How it showed.** With two servers down, a member was restarted twice between checkpoints. All five workers sat out the rest of the run, whose result was right. It did not show with seven up.

**Cause.** `machines_for` counts every abort whose suspects sit again, and a checkpoint on fewer machines does not clear the count.

**Fix.** None yet. A restart often reaches the log as `Disconnected`, as a broken link between workers does. We keep the fall, since the night that never ended was worse.

**Test.** `a_member_that_restarts_twice_costs_no_machine`, which is expected to fail.
