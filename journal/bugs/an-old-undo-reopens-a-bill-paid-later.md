# An old undo reopened a bill that was paid later

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** A withdrawal was undone, the bill was paid, and the next sending of the folder offered it.

**Cause.** The undo flagged open e-invoices too, and closing kept the flag.

**Fix.** Only a closed one is flagged, and closing clears that.

**Tests.** `an_undo_does_not_reopen_a_bill_that_is_paid_after_it`.

**Cost.** Nothing.
