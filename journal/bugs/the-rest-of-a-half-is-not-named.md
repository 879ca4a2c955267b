# The rest of a half-paid bill is not named

**Open.** Found by [the search of payers' lives](../checks/lives-of-firms.md#payers). Nothing is paid twice, but a run by the day says nothing of the rest. Both cases need a payment of at least what it leaves.

| How it shows | Cause | Seeds | Test, which is expected to fail |
|---|---|---|---|
| A list has 500.00 of 1,000.00 left. The entry of the paid half is added, and is of the list's own day. | The entry is weighed against an amount that is net of it, and closes the bill as paid. The sheet does not keep what a list's row was first billed at. | 20014, 20410, and seven that look alike | `a_payment_that_its_days_list_shows_already_does_not_settle_the_rest` |
| One computer's run pays half. The servers are restored without its book, and the other computer sends a list with the rest. | Probably: the lost book's mark comes after the list has fallen, so nothing asks about the rest, and the run's transfer seems to cover it. | 10641, 20405 | `after_a_restore_the_rest_of_a_lost_runs_part_payment_is_named` |

The final check passes both, since it too takes a bill that is closed as paid, or that a run's transfer covers, for settled.
