# A correction that named nothing left its invoice on offer

**Found by** a model that tested the firm's commands on seven real servers.

**How it showed.** It had a new number. 1,000 were set off on a debt of 600.

**Cause.** It was taken to correct its own number.

**Fix.** If no invoice has had that, the earlier e-invoices with that firm are asked about.

**Test.** `a_correction_that_has_a_new_number_and_names_none_asks_about_the_earlier_einvoices`.

**Cost.** Those questions.
