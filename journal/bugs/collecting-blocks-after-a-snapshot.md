# A server that fetched a snapshot could stall, or keep blocks that it did not need

**How it showed.** We found it by reading, and then showed it in the simulator. A server collects the blocks after a snapshot while it downloads that. If one of them had been pruned, it asked for it again and again, collected no
later ones, and finished a download from which it could not go on. And while downloads kept failing, all that it had collected stayed on its disk.

**The cause.** Both came with [the fix for liars who outrun a snapshot](liars-outrun-a-snapshot.md). The collector could not tell a pruned block from a slow peer, and only a stored snapshot erased blocks.

**The fix.** If nobody sends a block, and three peers list two snapshots since, the collector ends and the download is begun again with the newest. It no longer looks for blocks that the server has applied, and may have pruned itself.
Before each download, the server erases the blocks that it has fetched, up to the older of those two snapshots, and drops all blocks up to there from memory.

**What stays on the disk.** Blocks that the server may have voted for, and those from before its last start, go only once it has a snapshot. Two of the three peers may be lying, and if the third has pruned
a block, those who voted for it are the only source for the other honest servers.

**The tests.** In the simulator, `a_download_is_given_up_once_a_block_after_its_snapshot_is_pruned`, `collected_blocks_do_not_pile_up_while_downloads_fail` and `a_server_whose_downloads_fail_keeps_the_blocks_that_it_voted_for`.
