# Snapshots piled up in memory before a slow disk

**How it showed.** We found it by reading, and have shown it only scaled down, in the simulator, where eight copies waited. Two liars may add about 10 MiB of junk a second to the log, which brings a snapshot every 19 s.
[At full size](../saving/night-forty.md) the state grows to 1.5 GB. By calculation, a server whose disk writes less than about 80 MB/s then held ever more copies of it, until its memory ran out.

**The cause.** `Snapshots::take` copied the state and started a task that stored the copy. The tasks waited for each other, and nothing waited for them.

**The fix.** Only the newest copy waits. So a slow disk skips snapshots, and has the same last one as all others once the junk slows down. Until then it may be of no help to a server that is far behind, which needs
three peers that list the same. It was of none before either, since it listed ever older ones. We did not make the log wait for the disk, since that server would then give no receipts for as long as a snapshot takes.

**The test.** `snapshots_do_not_pile_up_in_memory_before_a_slow_disk` in the simulator.
