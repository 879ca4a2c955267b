# A part payment or a part credit was taken for all of its bill

**Found by** a model, testing 63808975.

**How it showed.** 400.00 were paid on an e-invoice of 1,000.00. It counted as paid, and no run named the rest. The advised `confirm` then made all 1,000.00 open again. A part credit hid its invoice likewise, and so did a row that paid a part under the bill's own number. Confirming 0 called a bill set off, with no way back.

**Cause.** Any evidence that named a bill was final, and only notes needed an amount.

**Fix.** Evidence for less than is left, or a smaller payment on account, makes a bill wait as `partly_settled`. It is still owed, and only `--open` confirms it. So does a bill of a payment run. An e-invoice that is confirmed at 0 counts as paid, and keeps its amount.

**Tests.** `a_part_payment_makes_its_bill_wait_for_what_is_open` and the three after it.

**Cost.** A discount costs one `confirm --open 0`.

## What 0.3.0 has read

That release called any payment whole, and kept no amount. So each invoice that it has closed by one, and that is still in the files, is migrated as partly settled. The next files that have the entry close it again if that was for all of it. Otherwise it costs one `confirm --open 0`. Its payments to a known firm that did not fit count as on account.
With the released program, 400.00 were paid on 1,000.00 and 250.00 on 250.00. After the upgrade a run names the first, which it did not before, and not the second. The test is `what_63808975_has_called_paid_may_be_paid_in_part`.
