# The second stand-by was not awaited

10 January 2027. Found by a model, when a change to the log's timing made `two_give_way_in_one_change` fail.

**How it showed.** Two [starved members gave way](../committees/a-starved-member-gives-way.md) at one checkpoint. The next committee held one of them again, for the rest of the night.

**The cause.** A selection waits long only for a committee that has wasted less than those on hand. With one stand-by ready, five on hand had wasted nothing, so the other had one second to fetch the checkpoint.

**The fix.** After a handover it also waits if the expected servers hold five untried ones of whom none is known to be starved, and those on hand do not. Only the time of a server's own vote to proceed changes, and nothing that the log counts.

**What it costs.** If that stand-by has died, the selection waits for 30 s and the time to copy. Two liars can cause that wait too, once the honest five have wasted anything: one calls itself starved, and the other does not get ready.
Each such wait takes a handover and uses up an untried committee, and by staying away they could mostly have had it before. A model that reviewed the change found that.

The test is the one that failed.
