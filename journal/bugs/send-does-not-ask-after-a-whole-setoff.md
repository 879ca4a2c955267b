# `send` did not ask what is booked after a whole setoff

**Found by.** A model, following the manual on real servers at `aeb6ae80`.

**How it showed.** It held back a new bill, and showed two refunds.

**Cause.** It asked only about invoices that were still in the export.

**Fix.** It also asks if one of the last exports' rows has an unbooked setoff.

**Tests.** `a_person_is_asked_what_is_booked_although_all_that_was_set_off_has_gone`.

**Cost.** Such a sending needs `--booked-through`.
