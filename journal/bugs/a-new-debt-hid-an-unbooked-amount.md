# The question whether a debt is new hides a doubt about its amount

Found by a review of [the fix for merged debts](a-confirmed-amount-hid-a-merged-debt.md), which brought it in, on real servers at `66e42cc`.

**How it shows.** Of invoice 42, 300.00 is set off in run 1 and booked. Invoice 41 is set off in run 2, and leaves the accounts. Both firms' next exports show 42 at its old 1,000.00, and both say that run 1 is booked.
They are asked only whether 42 is a new debt. If they confirm that, it is offered whole, and the 300.00 can be set off twice. Had 41 stayed, they would have been told that the amount looks unbooked.

**Cause.** A row had one doubt, and one confirmation answered for all. That fix put the question of a new debt first, so the other was not shown.

**Fix.** All of a row's doubts are shown, and [a confirmation covers just those](a-confirmation-outlived-the-cutoff.md).

**The test** is `the_question_whether_a_debt_is_new_hides_no_doubt_about_its_amount`.
