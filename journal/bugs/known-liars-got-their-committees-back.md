# One fault of an honest server gave known liars their twenty committees again

**How it showed.** With both liars known from an earlier night, one restart of an honest member had them seated 20 times before the honest five sat again. One slow interval did the same, by handovers.

**The cause.** Any abort took a committee off the list until all others had failed, and a committee that had lagged ranked behind those that had failed a check on an earlier night.

**The fix** (`crates/rules/src/run/committees.rs`). A committee that has failed a check ranks last, and is never the successor of one that has not. When only such committees are left on the list, the others are put back.
That must be earned anew each time, by a checkpoint or by the abort of a committee that holds a liar. Otherwise a run would never end if more than two servers had lied over time and the evidence were against the only five who can finish.

Lateness is not treated so, since honest servers can be late: liars who have never failed a check are not known, and get their turns again.

**Tests.** `known_liars_get_no_committee_back_when_the_honest_five_fail_or_lag` and `a_run_ends_although_old_evidence_is_against_the_only_five_who_can_finish`, in `crates/rules/src/run/tests/hoarding.rs`.
