# Five servers that had to be silent for over 153 s never finished a run

**This is partly open.**

**Found by** a model that [restored eased tests](../checks/eased-tests-restored.md).

**Cause.** The grace stopped at 153 s, so that no number of an honest server's failures gives two liars more than 75 minutes of standstill.

**Fix.** It grows without end if no other committee is there, or if all 21 have been late in this run, and so the sound one too. A server that returns takes it back at once, as before.
Members work the allowance out from the state, and no entry is applied differently. Between an operator's machines the limit stays, since a worker does not learn when the grace shrinks.

**Tests.** `so_do_those_who_need_up_to_640` at its old limits, and `five_who_are_alone_get_any_grace_and_as_much_time_in_hand`.

**Cost.** Once the honest five have been late and have wasted over ten minutes, a round of the liars' committees can last five times that waste, where it had a cap.

**What is left.** Two liars who are there, and whose committees fail without being late, keep the cap. The log cannot tell them from an honest server that keeps restarting beside liars who sit still, for which the 75 minutes are promised.
Giving each committee in turn one long grace would serve both, but would save one interval a day. `so_do_five_beside_liars_who_fail_in_other_ways` is expected to fail.
