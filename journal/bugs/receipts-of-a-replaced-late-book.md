# The receipts of a late book hid the book that replaced it

**How it showed.** Found by a review of the fix for [books that miss their cutoff](debt-billed-anew.md), on real servers at `1b02ddb`. Two servers were down and one clock was slow, so run 1 did not close, and two firms saved books for run 2.
The operators rescheduled run 1. Both firms then sent a debt of 1,000.00, for run 1, and entered it under another number while that run was being cleared. Nothing was held back, and it was set off in both runs.

**Cause.** A sending works out from its receipts which books may be in the run that is being cleared. It took a book with receipts for the open run, and all after it, to be in no earlier run.
But a book that is saved after a rescheduling, or after clocks were put right, replaces such a book and is in the earlier run.

**Fix.** Only the newest books are ruled out, as far back as each has receipts for the open run or a later one (`running` in `crates/client/src/firm/send.rs`).

**Test.** `a_debt_that_is_billed_anew_after_a_late_run_was_rescheduled_keeps_its_setoff`.
