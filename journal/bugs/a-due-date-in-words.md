# An e-invoice whose due date is only in its terms never dropped out

**Found by** a model, in a test of the firm's side on real servers.

**How it showed.** A bill with the text of BT-20 and no BT-9 stayed on offer while it was being paid.

**Cause.** Only BT-9 was read, though EN 16931 lets either stand.

**Fix.** Without BT-9, it is due on the last day that the terms name, or count to from its issue, within 180 days. Terms without a figure make it due at once (`terms.rs`).

**Test.** `a_bill_without_a_due_date_is_due_by_its_terms`.

**Cost.** Such a bill now stays out around that day, like any other, so under `watch` one that is payable at once never takes part. Six of the ten published sample invoices that were tried have only such terms. "End of next month" and "two weeks" are taken for "at once", so those need a pay day.
