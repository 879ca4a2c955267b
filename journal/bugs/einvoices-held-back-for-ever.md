# An unchanged e-invoice was held back again and again

**How it showed.** Found by a review of the clients. An e-invoice was set off in full, and its file was removed as the guide says. The unchanged one on the other side was then held back as `unconfirmed`. The firm confirmed it, and `watch` held it back again when the next file came.

**Cause.** An invoice that is set off in full and gone shows its run booked, and that was held against an e-invoice, which can show no setoff. And `watch` kept the run that a person had named, but not the confirmation.

**Fix.** An amount that is no ledger's row, is as issued and is unchanged needs no evidence. Its setoffs are subtracted. `watch` keeps a confirmation while amount, date and run stay the same.

**Tests.** `an_einvoice_is_not_doubted_because_one_that_was_set_off_in_full_is_gone` and `watch_keeps_a_confirmation_until_the_amount_changes`. `an_invoice_that_was_set_off_in_full_tells_whether_its_run_is_booked` now lists its amounts as a ledger's rows, and expects the same.
