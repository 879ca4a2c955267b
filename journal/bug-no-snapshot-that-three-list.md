# A server that is far behind may find no snapshot, and fill its disk meanwhile (open)

**How it shows.** Suspected by the author of [the fix for snapshots that piled up](bug-snapshots-pile-up.md), and shown by a review of it. We have shown both parts only scaled down, in the simulator. Nothing is lost, and nothing is wrong.

- Two liars fill the log with junk and list no snapshots, and two of the other four peers store snapshots more slowly than the junk brings them. At full size that means under about 80 MB/s, by calculation.
  A server that is far behind then does not catch up until the junk slows down. Meanwhile saves and runs depend on the liars.
  With four fast disks it caught up within 15 s in each of 48 simulations, although the liars also sat on its queries.
- While it finds no snapshot, it goes on fetching new blocks, in the hope of a way back to its own, and erases none. Two liars can make that 10 MiB a second. It stops when its disk is full.

**The cause.** A snapshot is trusted only if three peers list it at one time, and a slow disk lists older ones than a fast one. Fetched blocks are erased only up to such a snapshot.
A voter used to keep blocks in memory too, and on its disk even where there were snapshots. [That is fixed](bug-a-voter-kept-every-block.md).

**What we built, and did not keep.** Each of these made one of the two tests below pass. But those tests' liars only keep silent, and by our reasoning neither holds against liars who answer. We have not played such liars.

- If no snapshot is listed by three, take one that somebody lists and that three have listed at some time. The server then caught up. But liars can offer a true snapshot that no honest peer still has, and send each piece in just under 10 s.
  The server would be held for hours after the junk has stopped, and collect blocks all the while. Today it catches up as soon as that happens.
- Erase fetched blocks up to where three peers say that they have pruned, even if they list different snapshots. The blocks then did not pile up. But liars can keep the junk and serve all but its oldest block, so that the server fetches it all again on each try.
  And one fetch that fails just after a download would erase the blocks that were collected for it.

**What we weighed, and did not build.**

- Peers could vouch for snapshots that their disks have skipped. That has the flaw of the first attempt, even where all disks are fast.
- The server could ask its peers not to skip the first snapshot after a coming view. That looks sound, but is a new part of the protocol, and lets each liar keep one more copy of the state in a slow peer's memory.

**The tests.** `a_server_catches_up_among_two_liars_although_two_peers_store_snapshots_slowly` and `blocks_do_not_pile_up_at_a_server_that_finds_no_snapshot` are expected to fail.
