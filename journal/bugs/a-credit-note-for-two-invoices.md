# A credit note for two invoices showed a false refund

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** A note of 1,800 cancelled bills of 1,000 and 800. A refund of 700 was shown, and a third bill held back.

**Cause.** All of it went on the first number, and the others counted as paid.

**Fix.** It is spread over the e-invoices that it names.

**Tests.** `a_credit_note_is_spread_over_the_invoices_that_it_names`.

**Cost.** Each named e-invoice takes a credit's room.
