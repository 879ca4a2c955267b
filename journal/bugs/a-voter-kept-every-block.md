# A voter that was far behind kept every block

**How it showed.** Found by a review of [the fix for snapshots that piled up](snapshots-pile-up.md), and shown in the simulator. A server that still voted, and whose downloads of a snapshot failed, kept every new block on its disk,
and in memory for as long as one download lasted. Two liars can make that 10 MiB a second.

**The cause.** A block that a server may have voted for must stay until it has a snapshot, since it may be the last honest source. A server that is over 12 views behind votes only for empty blocks, but it stored each proposal before it
decided that. And it stored each block that five others had voted for, before its second vote, the one to make the block final.

**The fix.** A proposal is stored only once it is to get the vote. A server that is so far behind casts its second vote without storing the block. The five first votes already show that three honest servers hold it.
It collects the blocks after a snapshot as a server with an empty disk does, and those can be erased. What it must keep is the empty blocks, of under 100 bytes each.

**The tests.** `blocks_do_not_pile_up_at_a_voting_server_whose_downloads_fail` fails without the fix. `a_server_whose_downloads_fail_keeps_the_blocks_that_it_voted_for` checks every first vote that the server has sent. Before this fix it held for second votes too.

**What remains.** A server that [finds no snapshot at all](no-snapshot-that-three-list.md) still fills its disk with fetched blocks.
