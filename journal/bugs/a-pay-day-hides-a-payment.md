# A pay day hid that its bill was paid

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** A bill with a pay day left the export, returned as an e-invoice, and was set off.

**Cause.** Its trace was looked up only if the number had no row, and the pay day kept one.

**Fix.** It is looked up whenever no file speaks for the number.

**Tests.** `a_pay_day_does_not_hide_that_its_bill_has_left_the_ledger`.

**Cost.** Nothing.
