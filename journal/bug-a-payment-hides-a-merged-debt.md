# A payment hides a debt that is merged into its invoice

**Open.** Named as a limit by [the fix for bookings](bug-a-booking-hid-a-merged-debt.md), and shown by a tester of that fix on real servers at `37a3999`.

**How it shows.** Invoice 41, of 1,000.00, is set off in full, and that is not booked. Both firms merge it into invoice 42, of 2,000.00, and 1,000.00 of 42 are paid before the next export. So 41 is gone and 42 stands as before. Nobody is asked, and all of 42 is offered, of which only half is open.

**Cause.** Only a row that has come or grown is asked about. The exports are just those of firms that have cancelled 41, or paid it during its run.

**What a fix would take.** The firm could be asked about every row with that partner and side while a setoff is stranded. Then paying one invoice during a run would hold back all others with that firm, and under `watch` so would each booking of a setoff in full. That is by reasoning: it was not tried.

**The test** is `a_payment_does_not_hide_a_debt_that_is_merged_into_its_invoice`, which is expected to fail.
