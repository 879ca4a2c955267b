# A payment hides a debt that is merged into its invoice

**Fixed by [a book without a list](../offers/a-book-without-a-list.md).** What the run in progress can set off on the number that has gone is a shortfall, and other invoices of the account cover it. The test is `a_payment_during_a_run_does_not_hide_a_debt_that_is_merged_into_its_invoice`.

## Under the earlier design

Named as a limit by [the fix for bookings](a-booking-hid-a-merged-debt.md), and shown by a review of that fix on real servers at `37a3999`.

**How it showed.** Invoice 41, of 1,000.00, is set off in full, and that is not booked. Both firms merge it into invoice 42, of 2,000.00, and 1,000.00 of 42 are paid before the next export. So 41 is gone and 42 stands as before. Nobody is asked, and all of 42 is offered, of which only half is open.

**Cause.** Only a row that had come or grown was asked about. The exports are just those of firms that have cancelled 41, or paid it.

**Fix.** While a published setoff is stranded, every row with that firm and side waits, unless its own setoffs leave nothing to offer. Saying that the run is booked ends that, as does a confirmation.
While the run is still being cleared, a row waits if its amount has changed at all, and not only if it has grown.
A confirmation lapses when a further setoff is stranded, or when a row that was held back goes or shrinks, since that debt may have moved into the confirmed row. Random histories with payments found the second.

**Ordinary trade.** A firm that books its statements, says so, and sends between runs is asked nothing. One that only uses `watch` must say what it has booked once an invoice with a setoff has left its accounts. It had to before, for that partner's new and partly set-off invoices. Now the untouched ones wait with them, so `a_watched_export_is_set_off_longest_overdue_first_and_not_just_before_it_is_paid` expects three held back, where it expected one.

**What is open.** The merger and a payment of exactly that amount both come while 41's run is being cleared, and neither firm sends again between its publication and the next cutoff. The accounts are then, byte for byte, those of firms that paid 41 during its run, and so is the harm: 1,000.00 are both paid and set off, and the statements show it.
We tried holding back every row then too. A firm that sends during each run, and pays one of a partner's invoices each day, then never offers that partner anything: `an_invoice_does_not_wait_for_those_that_leave_after_it_has_come` failed. No rule can tell the two apart, so that was undone.

**Tests.** `a_payment_does_not_hide_a_debt_that_is_merged_into_its_invoice`, the random histories of `nor_does_one_that_also_pays_between_runs`, and in `crates/client/tests/client/accounts.rs` `a_row_that_stands_as_before_is_asked_about_whenever_a_setoff_is_stranded` and the three after it.
The last, `a_payment_during_a_run_does_not_hide_a_debt_that_is_merged_into_its_invoice`, is expected to fail.

A review attacked the fix on real servers with a hidden merger, with booking and paying between runs, and with `watch` after a confirmation that had lapsed: it held, and saying what is booked released every row.
