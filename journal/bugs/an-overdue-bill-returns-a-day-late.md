# An overdue bill returned a day late

**Found by.** A model, following the manual on real servers at `aeb6ae80`.

**How it showed.** It took eight days, where the guide says seven.

**Cause.** `<=` for `<`.

**Fix.** An export from the seventh day brings it back.

**Tests.** `an_invoice_drops_out_before_its_pay_day_and_comes_back_if_it_was_not_paid`.

**Cost.** Nothing.
