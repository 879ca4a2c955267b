# An upgrade from f74d5809 that spanned a run could part the states

**Fixed.** It was found by reading.

`f74d5809` drops today's votes for a committee as malformed. Upgraded servers counted them, so at the next close the two groups logged different fingerprints, and the smaller group stopped.
Honest servers voted once five said that they had today's circuit. Two liars could say so to three upgraded servers, and then side with the two old ones. The three stopped, and the log had no quorum.

**The fix.** Today's votes are void, as they are in `f74d5809`, until no honest server can be running that release. Either of two things shows that:

- One entry with all seven servers' signatures on `Upgraded`. Servers gather these when they ask each other for their circuits, so operators do nothing. A signature names the open run, so that of a server which has gone back lapses.
- The charter has version 2. `f74d5809` stops at that amendment, before it takes a snapshot. This is the way past a server that is dead or withholds its signature.

Until then both releases have the same bytes after every entry, so it does not matter from which snapshot a server is upgraded. From then on the old votes are void. That deleted the state in which both kinds counted, and the dropping of premature votes at each close and restart.

**One result.** All honest servers switch at the same entry. A result that was fixed before it stays, and is released as it would have been. Otherwise no old vote can fix one afterwards, and a new committee does.

| Option | Why not |
|---|---|
| Only the amendment | Every upgrade would stop the runs until five operators had signed, and version 2 also tells the auditor more. |
| Switch once five say so, and stop the old servers by false fingerprints | Three upgraded servers and two liars cannot be told from five upgraded ones. The liars could then stop the log. |
| Count each server's word in the state | The old release's snapshots lack the words from before its own upgrade. |
| Delete `former/`, and infer results from the old `Finish` and `Release` votes | Each start applies the log again from a snapshot, and servers have different ones. Whether an abandonment took effect, when an amendment did, and a run's setbacks all depend on the old selection. So its 750 lines stay. |

**What it costs.** Five or six upgraded servers no longer go on by themselves. A server that goes back to `f74d5809` within the run in which the last other one leaves it counts as faulty.

**The way past a dead server** at first made operators tell the auditor more, since version 2 did. A model found that when it listed the known bugs. Those totals now take a term of their own, so raising the version reveals nothing.
Books above 2 MiB are still not copied between the two releases. That ends when a holder is upgraded, and we keep no code for old programs.

**The tests** are `no_votes_part_the_state_from_that_of_a_server_which_may_still_run_f74d5809`, which failed before, `the_last_old_vote_fixes_a_result_only_until_all_are_upgraded`, and those on that release's disks.
We also upgraded real servers of `f74d5809` once, first three, then five, then all, and closed a run at each stage. None stopped, and the runs that had waited were published.
