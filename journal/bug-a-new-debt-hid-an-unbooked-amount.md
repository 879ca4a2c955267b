# The question whether a debt is new hides a doubt about its amount

**Open.** Found by a review of [the fix for merged debts](bug-a-confirmed-amount-hid-a-merged-debt.md), which brought it in, on real servers at `66e42cc`. No fix has been tried yet.

**How it shows.** Of invoice 42, 300.00 is set off in run 1 and booked. Invoice 41 is set off in run 2, and leaves the accounts. Both firms' next exports show 42 at its old 1,000.00, and both say that run 1 is booked.
They are asked only whether 42 is a new debt. If they confirm that, it is offered whole, and the 300.00 can be set off twice. Had 41 stayed, they would have been told that the amount looks unbooked.

**Cause.** A row has one doubt, and one confirmation answers for all. That fix put the question of a new debt first, so now the other is not shown. Undoing it would be worse, since the old bug took no wrong amount. Both should be shown.

**The test** is `the_question_whether_a_debt_is_new_hides_no_doubt_about_its_amount`, which is expected to fail.
