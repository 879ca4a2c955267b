# Liars can outrun the download of a large snapshot (open)

**How it shows.** A server that is far behind never catches up while liars grow the log with junk, and does once they stop. Nothing is lost, and the others go on if five of them vote. We have shown it only scaled down, in the simulator.

**The cause.** Servers keep two snapshots, and take one whenever the log has grown by the size of the state, or by 192 MiB if that is less. Two liars may add about 10 MiB a second, so a snapshot of a large state is dropped after some 40 s.
A download runs at no more than 8 MiB a second from each peer, and starts afresh if it fails. By calculation a state of about a gigabyte is then out of reach, and less on slow links. [At full size](night-forty.md) the state grows to 1.5 GB.

**What might mend it.** Neither has been tried. Without the limit of 192 MiB a snapshot would live in proportion to its size, but a server that starts would replay up to 1.5 GB of blocks, which it now holds in memory all at once.
Or peers could keep a snapshot, and the blocks after it, while somebody fetches it. That needs a bound on what a liar can make them keep.

**The test.** `a_server_catches_up_while_two_liars_grow_the_log_with_junk` in the simulator is expected to fail.
