# A pay day was lost when the date of issue changed

**How it showed.** Found by a review of the clients, on real servers at `15c3f5e`. A firm gave a bill a pay day, and listed it again without its date of issue, with one, or with a corrected one. `send` said that nothing had changed, and the bill was set off on its pay day.

**Cause.** Pay days were kept by number and date of issue, so that next year's invoice of the same number would not get this year's. Any difference of that text made another invoice.

**Fix.** A pay day stays, unless the invoice had a date of issue and now has another that is after the pay day (`keeps_pay_day`). The list, the store of hidden invoices' pay days and a second computer all use that rule.

A review of that fix found, on real servers at `1b02ddb`, that it had made one case worse. If one export gave the bill a date after its pay day by mistake, the day was erased, and did not come back with the right date as it had before.
Now the store keeps a pay day while another invoice has its number.

**Tests.** `a_pay_day_survives_a_date_of_issue_that_is_added_corrected_or_left_out` and `suppliers::an_invoice_that_was_misdated_once_has_its_pay_day_again`.
