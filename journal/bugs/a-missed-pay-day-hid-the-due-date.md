# A missed pay day hid the due date

**How it showed.** Found by a review of the clients, on real servers at `15c3f5e`. A firm's bills were to drop out seven days before they are due. One had a pay day that had passed without payment, and was set off two days before it was due.

**Cause.** The pay day took the due date's place first, and was then discarded as missed.

**Fix.** The due date holds again once the pay day is discarded.

**Test.** The last case of `an_invoice_drops_out_before_its_pay_day_and_comes_back_if_it_was_not_paid`.
