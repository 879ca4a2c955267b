# An office paid last year's e-invoices

**Found by** a model, testing 63808975.

**How it showed.** A new client's inbox had an e-invoice of 300 days ago. It was never offered, and the first pay day paid it.

**Cause.** A run checked the age only of exports.

**Fix.** An e-invoice that a program first finds over a week after it was due waits for a person. Any other counts until 30 days after its last word or its due date.

**Tests.** `an_einvoice_that_is_first_found_overdue_is_paid_only_once_it_is_confirmed`, and `one_with_long_terms_needs_no_answer`.

**Cost.** One `confirm --all` for a new client's overdue e-invoices.
