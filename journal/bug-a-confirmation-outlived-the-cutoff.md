# A confirmed amount covers a debt that is merged into it at the cutoff

**Open.** Found by a tester of [the fix for lists that were never sent](bug-an-unsent-list-hid-a-merged-debt.md), on real servers at `9b488d8`. It is older than that fix. No fix has been tried yet.

**How it shows.** Invoice 41 is saved and not yet set off. Both firms merge it into invoice 42, whose amount is in doubt, and confirm that amount. Both sendings are paused or killed before their books are admitted, and go on after the cutoff.
Nothing is held back, and 2,500.00 were set off on a debt of 1,500.00. If the cutoff comes before the confirmation, 42 is held back.

**Cause.** No run had closed when the firm was asked, so there was no question whether the debt is new. A row has one flag for all confirmations, and the later book takes it as the answer to that question too.
The flag should say which question was answered. That would also mend [its mirror image](bug-a-new-debt-hid-an-unbooked-amount.md).

**The test** is `an_amount_that_is_confirmed_before_the_cutoff_does_not_say_that_its_debt_is_new`, which is expected to fail.
