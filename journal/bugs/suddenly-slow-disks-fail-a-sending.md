# A sending times out when all disks suddenly become slow

Found by the checker of the promises, who saw it once, on real servers at `c01a30e`.

**How it showed.** The syncs of all seven servers suddenly took 400 ms. The first `send` failed at its timeout of 60 s, and a retry was saved at 80 s. With syncs of 1.5 s and two servers down it took 112 s.
Nothing was lost. A firm whose sending fails must repeat it, and so may miss a cutoff that is near.

**Cause.** The log was still stretching its own timeouts to suit the disks, which it does [step by step, as views fail](stalling-leaders-slow-saves.md). That took longer than the client waits. Nobody has looked into it further.

**The fix** is [the pacemaker](../log/the-pacemaker.md), whose timeout follows the disks without waiting for views to fail.

**The test** is `a_sending_survives_disks_that_suddenly_become_slow`, in the simulator.
