# Confirming an amount confirmed a debt that was merged into it

**How it showed.** Found by a review of [the fix for unshown confirmations](a-repeated-sending-confirmed-a-new-debt.md). Invoice 41 was set off in full, and invoice 42 in part. Before booking that, both firms cancelled 41 and added its 1,000.00 to 42. They sent their true accounts with `--as-stated`. Nothing was held back, and the 1,000.00 were set off twice.

**Cause.** A row had one doubt, and that about its amount came before the question whether it bills a debt anew. An amount may be confirmed without having been shown, and a confirmed row was not asked the second question.

**Fix.** That question now comes first, and a confirmation looks for it before it accepts an amount. Without the servers it reckons with a run that may have closed.

**Test.** `confirming_an_amount_that_has_grown_does_not_say_that_its_debt_is_new`.

[A later fix](a-confirmation-outlived-the-cutoff.md) has taken the place of this one. The test stays.
