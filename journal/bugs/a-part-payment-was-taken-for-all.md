# A part payment or a part credit was taken for all of its bill

**Found by** a model, testing 63808975.

**How it showed.** 400.00 were paid on an e-invoice of 1,000.00. It counted as paid, and no run named the rest. The advised `confirm` then made all 1,000.00 open again. A part credit hid its invoice likewise, and so did a row that paid a part under the bill's own number. Confirming 0 called a bill set off, with no way back.

**Cause.** Any evidence that named a bill was final, and only notes needed an amount.

**Fix.** Evidence for less than is left, or a smaller payment on account, makes a bill wait as `partly_settled`. It is still owed, and only `--open` confirms it. So does a bill of a payment run. An e-invoice that is confirmed at 0 counts as paid, and keeps its amount.

**Tests.** `a_part_payment_makes_its_bill_wait_for_what_is_open` and the three after it.

**Cost.** A discount costs one `confirm --open 0`. A part payment that an earlier release has read still counts as whole, since that kept no amount.
