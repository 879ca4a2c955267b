# A server that is far behind may find no snapshot, and fill its disk meanwhile

**How it shows.** Suspected by the model that wrote [the fix for snapshots that piled up](snapshots-pile-up.md), and shown by a review of it. We have shown both parts only scaled down, in the simulator. Nothing is lost, and nothing is wrong.

- Two liars fill the log with junk and list no snapshots, and two of the other four peers store snapshots more slowly than the junk brings them. At full size that means under about 80 MB/s, by calculation.
  A server that is far behind then does not catch up until the junk slows down. Meanwhile saves and runs depend on the liars.
  With four fast disks it caught up within 15 s in each of 48 simulations, although the liars also sat on its queries.
- While it finds no snapshot, it goes on fetching new blocks, in the hope of a way back to its own, and erases none. Two liars can make that 10 MiB a second. It stops when its disk is full.

**The cause.** A snapshot is trusted only if three peers list it at one time, and a slow disk lists older ones than a fast one. Fetched blocks are erased only up to such a snapshot.
A voter used to keep blocks in memory too, and on its disk even where there were snapshots. [That is fixed](a-voter-kept-every-block.md).

**What we built, and did not keep.** Each of these made one of the two tests below pass. But those tests' liars only keep silent, and by our reasoning neither holds against liars who answer. We have not played such liars.

- If no snapshot is listed by three, take one that somebody lists and that three have listed at some time. The server then caught up. But liars can offer a true snapshot that no honest peer still has, and send each piece in just under 10 s.
  The server would be held for hours after the junk has stopped, and collect blocks all the while. Today it catches up as soon as that happens.
- Erase fetched blocks up to where three peers say that they have pruned, even if they list different snapshots. The blocks then did not pile up. But liars can keep the junk and serve all but its oldest block, so that the server fetches it all again on each try.
  And one fetch that fails just after a download would erase the blocks that were collected for it.

**What we weighed.**

- Peers could vouch for snapshots that their disks have skipped. That has the flaw of the first attempt, even where all disks are fast.
- The server could ask its peers not to skip the first snapshot after a coming view. That looks sound, but is a new part of the protocol, and lets each liar keep one more copy of the state in a slow peer's memory.

**The fix** is that second way, in `log/order.rs` and `log/holds.rs`. A server that cannot get its blocks *orders* the first snapshot from 14 views ahead, and asks each peer once a second whether it has it.

- All honest peers take snapshots after the same blocks, so they take the same one for the order. None skips or erases it while the server asks.
- Three equal answers include an honest one. So the snapshot is right, and an honest peer serves it. Liars cannot offer one that only they have, which was the flaw of our first attempt.
- For the same reason, a snapshot that is only listed is now fetched only if three peers say that they hold it. One was enough before.
- The server tries listed snapshots while it waits, since a quiet log may not take another for a day. It leaves such a download when its order is delivered, since liars can list a snapshot just as the blocks after it are pruned.
- An order lapses after 10 minutes, as peers may have missed it. The server then erases what it has fetched and orders again. It also erases what it has fetched up to a snapshot that it begins to download, and it fetches at most 768 MiB on the way back to its own tip.
  Liars who serve all but the oldest block, as against our second attempt, so make it fetch 768 MiB again with each download or lapse, and no more.

**The cost.** Each peer can have one more copy of the state wait in memory before a slow disk, and one more snapshot on the disk. A download is begun again, once, if the log takes a snapshot during it.

**The tests,** all in the simulator and scaled down. `a_server_catches_up_among_two_liars_although_two_peers_store_snapshots_slowly` passes unchanged. No test reaches the 768 MiB, or plays liars who answer orders.

The test of the disk compared the blocks at two moments, 85 and 175 s after the start. They now rise and fall with each failed download, and those moments have 19 and 60 blocks, from the bottom and the middle of that sawtooth.
So `blocks_do_not_pile_up_at_a_server_whose_ordered_snapshots_cannot_be_fetched` plays the same scene and compares the peaks up to those moments, by the same ratio. `blocks_do_not_pile_up_at_a_server_that_finds_no_snapshot` has a new scene, in which no order is delivered.
