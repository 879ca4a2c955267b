# Bug: a server said `serving` without what it had attested to

**Found by** seed 266 of the simulator's trial `workers`, in its first 296 seeds. Workers had no part in it.

1. Five members seal a result. One is a liar, and its vote comes last.
2. Server 2 attests, loses its files, and starts again. The log refers to no result yet, so it holds all that the log refers to, and says `serving`.
3. It now no longer counts as faulty, and server 6, another member, loses its disk.
4. The last vote fixes the result. Of each seed only three members had a copy. Those of one seed were with 2, 6 and the liar.

The run stayed at "releasing the result" for the ten simulated minutes that a trial waits. No answer was wrong. The window is short: it ends when server 2's complaint or the last vote is in the log.

**The fix.** A server has caught up only if it also holds what its own vote may yet make count. That is the list by which it already decided what not to erase.
One that lacks those files waits until the attempt has ended, or until the result is fixed and it has fetched them. No vote can turn up later, since its readmission voids all that were under way.

`a_member_that_has_lost_what_it_attested_to_has_not_caught_up_while_its_vote_can_count` fails without the fix.
