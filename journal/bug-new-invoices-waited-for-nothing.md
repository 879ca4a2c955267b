# New invoices waited for setoffs that could not come

**How it showed.** A firm that booked each statement, said so, and sent while a run was being cleared had its new invoices held back as if they [billed a debt anew](bug-debt-billed-anew.md).

**Cause.** The client overrated what that run could set off, in two ways. It took the amounts of a book as they were sent, although an earlier run had since lowered them, so an invoice that had fallen by its booked setoff looked as if it had shrunk.
And it counted every book since the last statement, also those that were replaced before the cutoff or saved after it.

**Fix.** Known setoffs are taken off first, and receipts tell which books are in no closed run. A book without receipts in the folder still counts.

**Tests.** `a_setoff_that_is_booked_is_not_feared_again_from_the_run_that_is_being_cleared` and `an_invoice_does_not_wait_for_one_that_is_in_no_closed_run`, in `crates/client/tests/client/accounts.rs`.
