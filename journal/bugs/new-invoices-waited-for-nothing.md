# New invoices waited for setoffs that could not come

**How it showed.** A firm that booked each statement, said so, and sent while a run was being cleared had its new invoices held back as if they [billed a debt anew](debt-billed-anew.md).

**Cause.** The client overrated what that run could set off, in two ways. It took the amounts of a book as they were sent, although an earlier run had since lowered them, so an invoice that had fallen by its booked setoff looked as if it had shrunk.
And it counted every book since the last statement, also those that were replaced before the cutoff or saved after it.

**Fix.** Known setoffs are taken off first, and receipts tell which books are in no closed run. A book without receipts in the folder still counts.

**What still waits.** A firm that books its statements and says so has no new invoice held back for this reason between runs. During a run, one still waits if an invoice with that firm and side has gone or shrunk since the cutoff,
for that run may set it off. It goes ahead at the first sending after the run. `watch` does not send for that alone, or servers would learn that something was held back.
Most of what [the check of the promises](../../docs/promise-list.md) sees held back belongs to firms that use `watch` and never say what they have booked. One `send --booked-through` ends that, and without it the files are just those of a debt that is billed anew.

**Tests.** `a_setoff_that_is_booked_is_not_feared_again_from_the_run_that_is_being_cleared` and `an_invoice_does_not_wait_for_one_that_is_in_no_closed_run`, in `crates/client/tests/client/accounts.rs`.
