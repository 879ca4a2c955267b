# A server that is far behind may find no snapshot, and fill its disk meanwhile (open)

**How it shows.** Suspected by the author of [the fix for snapshots that piled up](bug-snapshots-pile-up.md), and shown by a review of it. We have shown both parts only scaled down, in the simulator. Nothing is lost, and nothing is wrong.

- Two liars fill the log with junk and list no snapshots, and two of the other four peers store snapshots more slowly than the junk brings them. At full size that means under about 80 MB/s, by calculation.
  A server that is far behind then does not catch up until the junk slows down. Meanwhile saves and runs depend on the liars.
  With four fast disks it caught up within 15 s in each of 48 simulations, although the liars also sat on its queries.
- A server that still votes, and for whatever reason gets no snapshot, keeps every block that it has voted for. Two liars can make that 10 MiB a second. It stops when its disk is full, or its memory, which holds them
  for as long as one download lasts, or none begins.

**The cause.** A snapshot is trusted only if three peers list it at one time, and a slow disk lists older ones than a fast one. And a voter may be the last honest source of a block until three honest servers have a snapshot after it.
With two silent peers, it cannot tell four honest peers that have one from two honest ones and two liars.

**What we weighed, and did not build.**

- Peers could vouch for snapshots that their disks have skipped, or the server could remember what they once listed. But then liars can offer a true snapshot that no honest peer still has, and send it as slowly as they like.
  That would cost hours even where all disks are fast.
- The server could ask its peers not to skip the first snapshot after a coming view. That looks sound, but is a new part of the protocol, and lets each liar keep one more copy of the state in a slow peer's memory.
- A voter could stop voting once it is far behind. That bounds its disk, and leaves the log to the liars' votes.

**The tests.** `a_server_catches_up_among_two_liars_although_two_peers_store_snapshots_slowly` and `blocks_do_not_pile_up_at_a_voting_server_whose_downloads_fail` are expected to fail.
