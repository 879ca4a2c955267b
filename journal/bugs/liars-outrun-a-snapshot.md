# Liars can outrun the download of a large snapshot

**How it showed.** A server that was far behind never caught up while liars grew the log with junk, and did once they stopped. Nothing was lost, but a book needs that server's receipt if the liars give none.
We have shown it only scaled down, in the simulator.

**The cause.** Servers keep two snapshots, and take one whenever the log has grown by the size of the state, or by 192 MiB if that is less. Two liars may add about 10 MiB a second, so a snapshot of a large state was dropped after some 40 s,
and the blocks after it as well. A download runs at no more than 8 MiB a second from each peer, and starts afresh if it fails. By calculation a state of about a gigabyte was then out of reach, and less on slow links.
[At full size](../saving/night-forty.md) the state grows to 1.5 GB.

**The fix.** The server asks its peers to hold the snapshot, and each holds one for each peer. They keep no more blocks than before: the server collects those itself as they become final, until it has caught up.
As they may be many, it reads them from its disk one by one to apply them, and stores no snapshot on the way that its peers have already dropped. It must still be faster than the log grows.

**The tests.** In the simulator, `a_server_catches_up_while_two_liars_grow_the_log_with_junk`, and the same for a wiped server. `a_peer_has_only_one_snapshot_held_and_only_while_it_asks` has the bound.
