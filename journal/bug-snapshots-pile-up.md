# Snapshots pile up in memory before a slow disk (open)

**How it shows.** We found it by reading, and have shown it only scaled down, in the simulator. Two liars may add about 10 MiB of junk a second to the log, which brings a snapshot every 19 s.
[At full size](night-forty.md) the state grows to 1.5 GB. By calculation, a server whose disk writes less than about 80 MB/s then holds ever more copies of it, until its memory runs out. It loses nothing, and can start again.

**The cause.** `Snapshots::take` copies the state and starts a task that stores the copy. The tasks wait for each other, and nothing waits for them.

**What might mend it.** Let only the newest copy wait. Servers with slow disks would then store different snapshots, while one that is far behind needs three peers that list the same. That has not been tried.

**The test.** `snapshots_do_not_pile_up_in_memory_before_a_slow_disk` in the simulator is expected to fail.
