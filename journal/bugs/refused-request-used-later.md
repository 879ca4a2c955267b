# One server could use a refused abandonment on a later run

**How it showed.** `charter abandon --run 13`, mistyped for 12, was signed, sent to all seven and refused. Any server could keep it, and void run 13 when that began. An early close of a run that was not yet open could be kept in the same way,
and so could a forged rescheduling or refresh that named a later state.

**The cause.** These requests name their run or their place in a series, and the command signed whatever number it was given.

**The fix.** The command signs only once three servers, and so an honest one, say that the run or the place has been reached. Such a request either works now or never.
That goes for a third replacement of an operator within a year too, which one server could have enacted when the year was over. A server's status says how many replacements are allowed by now.
These requests' formats are unchanged, and software that signs without the command must make the same check.

**Test.** `an_abandoned_run_says_so_and_the_next_clears_its_books`, in `bin/gridlock/tests/cooperative/abandoning.rs`, and the refusal in `five_operators_can_always_give_a_seat_to_a_new_key`, in `no_fix.rs` beside it.

**Amendments and enrolments** named no run at all. One that was refused because the quotas did not fit could be submitted by any server once they did, weeks later. Two liars could likewise add their signatures to a proposal that others had signed and dropped.
Each now names the last run in which it holds, and the log takes it only until that closes. The command proposes the seventh run, counting the open one. It signs no later run than that, as three servers state the open one. New keys and suspensions are enrolments too.

Seven runs are a week of nights. One would be safer, but five operators would have to sign between two cutoffs. Within its seven a proposal can still be used, and signers are told until when.
Where runs close only on request, seven may take any time. To void an amendment sooner, enact any other, and to void a firm's record, give it another.
The made-up firms of `gridlock simulate` and `demo` are enrolled without a last run.

**Tests.** `limits_that_were_refused_cannot_be_enacted_weeks_later`, `an_enrolment_that_found_no_room_cannot_be_used_weeks_later` and `a_proposal_holds_until_its_seventh_run_closes_whether_or_not_that_is_published`, in `crates/rules/src/state/tests/room.rs`.
`a_proposal_lapses_after_seven_runs_and_none_is_signed_that_holds_for_longer`, in `bin/gridlock/tests/cooperative/suspension.rs`, uses the commands.
