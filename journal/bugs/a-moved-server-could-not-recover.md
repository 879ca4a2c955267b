# A server that had moved could not start on a new disk

**How it showed.** Found by a review of the operator's tools, on real servers at `15c3f5e`. After a move and a lost disk, every start failed to listen on the old address.

**Cause.** The amended charter was only on the lost disk, and a server listens before it asks its peers for amendments.

**Fix.** A server that cannot listen asks them, as a client does, and starts again if it has learnt of any.

**Test.** `servers_restart_after_their_program_was_replaced_and_one_that_moved_finds_its_address_on_a_new_disk`.
