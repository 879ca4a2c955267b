# Two fault tests timed out beside thirty other cooperatives

**How it showed.** Found by a run of the full CI at `15c3f5e`, on 32 cores that also had other work. `a_power_cut_and_then_four_lost_disks` and `a_partition_in_the_middle_of_publication_and_then_two_crashes` each missed their limit of 300 s for a night.
Their logs showed steady checkpoints and no stall.

**Cause.** They ran in one program with a hundred other tests, 32 at a time and most with seven servers, at a load of up to 400. The new solver and the default padding have made every one of those nights several times longer.
At `5f5ce6f` the second test passed in such a run, with about 300 s for its two nights. Alone on two cores, a few commits earlier, it had needed 184 s.

**Fix.** The three tests of that file are now a program of their own, `bin/gridlock/tests/promises.rs`, so that cargo runs no others beside them. Their code, limits, seeds and load are unchanged. The servers are no faster.

**Test.** None can show it reliably, since it depends on the machine.
