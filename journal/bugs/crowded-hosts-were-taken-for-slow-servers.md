# Servers on crowded hosts fell behind the timetable without a fault

**This is partly open.**

**Found by** models, in [checks of the promises](a-night-under-faults-misses-its-limit.md) on busy machines.

**How it showed.** Seven real servers played a calm night on three cores, and then one beside six busy loops. Its intervals took 1.2 to 3.2 times what the timetable gave them. Once that has used up the reserve, committee after committee is replaced.

**Cause.** The timetable allowed for processor time that a member used, and for what a hypervisor took from it. It did not allow for waiting behind other programs on the same system.

**Fix.** While other programs use over a quarter of a server's processors, the time that its threads wait in the kernel's queues counts as its processor time. In the same trial, 20 of 24 sampled intervals then kept the timetable, and together they took 0.91 of it.

To count the queues always would loosen every timetable, since a server's threads wait for each other. To count the others' use itself would give liars time whenever an honest host runs something at low priority.

**Tests.** Those in `crates/runner/src/measure/crowding.rs` cover the measuring. No test plays a crowded night, since that would measure speed.

**Cost.** On a crowded host, a member reads one small file for each thread ten times a second.

**What is left.** Processor time counts only up to 3 ms a layer and 50 ns a byte, which bounds what floods gain. Hosts that are slower than that, or whose limit is a control group's quota, still have [committees replaced](../committees/selections-from-version-3.md#each-committee-is-not-tried-only-once).
