# A later payment hid one on account, and a bare `confirm` paid that part again

**Found by** a model's [search of payers' lives](../checks/lives-of-firms.md#payers), at seed 20760.

**How it showed.** An e-invoice stood at 100.00, and a statement showed 50.00 on account. A bare `confirm` succeeded at 100.00, and a run paid that.

**Cause.** A row and a stop each keep one doubt of a kind, and the newest won. The same statement had a later entry that named another bill and did not fit. So the doubt no longer said "on account", which alone made an amount necessary.
Reading then showed two more ways to the same end. A later payment on account that was larger than the bill did not count as a part of it. And whether an amount was needed went by the weightiest reason only, so a withdrawal hid any part payment.

**Fix.** Two doubts about payments merge to the later day, and stay on account if either was. The payment's size no longer matters. A hold needs an amount if any of its grounds does.

**Why the final check missed it.** The entry was kept only in that doubt, which the confirmation had erased. A row now also sums what was paid on account since a list or a person gave its amount. No rule reads that sum, and the check counts it as paid.

**Tests.** `no_other_payment_hides_one_on_account_from_a_bare_confirmation`, `nor_does_a_withdrawal_hide_a_part_payment`, and the seed in `so_do_the_payers_that_once_failed`.

**Cost.** After a payment on account of any size, that firm's e-invoices of up to its day each need `--open`. A row has one more field.

## What is left

An advance from before an e-invoice's issue makes that wait, and is shown, but a bare `confirm` ends the wait. To demand an amount there, every e-invoice of the next 90 days would need one.
