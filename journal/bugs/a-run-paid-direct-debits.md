# A run paid direct debits

**Found by** a model, testing 63808975.

**How it showed.** A bill with a pay day, which the guide advises for a direct debit, was paid by `--due-by`. So was one whose e-invoice says direct debit, if that was only named at `pay`.

**Cause.** A run took the pay day for the due date, and only files that were sent could mark a bill as collected.

**Fix.** A run leaves out and names a bill with a pay day. Any file that is read marks a bill as collected, and only `pay --open` by its number then gives a figure.

**Tests.** `a_bill_with_a_pay_day_is_in_no_run` and the one after it.

**Cost.** A firm that used `pay-day` to move a bill to another run must take that day back.
