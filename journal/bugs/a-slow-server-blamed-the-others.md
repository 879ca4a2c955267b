# A server with a slow disk said that fewer than five were voting

**Found** by a model that tested the store of aeb6ae80.

**How it showed.** Each sync of one server took 20 s. The other six saved books, and its status blamed them.

**Cause.** It took the log for stalled whenever it had applied no block for 5 s.

**Fix.** If it has gone on learning of final blocks since, it says that it does not keep up, and points to its disk and links (`Api::status`). That costs nothing.

**Test.** `a_server_with_a_slow_disk_does_not_blame_the_others`, in the simulator.
