# One server could use a refused abandonment on a later run

**How it showed.** `charter abandon --run 13`, mistyped for 12, was signed, sent to all seven and refused. Any server could keep it, and void run 13 when that began. An early close of a run that was not yet open could be kept in the same way,
and so could a forged rescheduling or refresh that named a later state.

**The cause.** These requests name their run or their place in a series, and the command signed whatever number it was given.

**The fix.** The command signs only once three servers, and so an honest one, say that the run or the place has been reached. Such a request either works now or never.
That goes for a third replacement of an operator within a year too, which one server could have enacted when the year was over. A server's status says how many replacements are allowed by now.
The requests' formats are unchanged, so software that signs without the command must make the same check.

**Test.** `an_abandoned_run_says_so_and_the_next_clears_its_books`, in `bin/gridlock/tests/cooperative/abandoning.rs`, and the refusal in `five_operators_can_always_give_a_seat_to_a_new_key`, in `no_fix.rs` beside it.

**Still open.** An amendment names no run, so it lapses only when another is enacted. If it was refused because the quotas do not fit its limits, any server can submit it once they do. So it can an enrolment that found no room.
So can two liars add their signatures to a proposal that three others signed and dropped. Only terms that were shown and signed can take effect. To void such a proposal, enact any other amendment.
The fix is for an amendment to name the last run in which it holds, which changes the format of every charter's history. We have not tried it.
`limits_that_were_refused_cannot_be_enacted_weeks_later` and `an_enrolment_that_found_no_room_cannot_be_used_weeks_later`, in `crates/rules/src/state/tests/room.rs`, are expected to fail.
