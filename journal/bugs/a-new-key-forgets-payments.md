# A new key forgot what was paid

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** After a new key, a copy of an old export had a paid bill set off.

**Cause.** A fresh start took no traces and no amounts.

**Fix.** It takes those of the newest book and of the last from this folder, and their open e-invoices. The next files are compared with them.

**Tests.** `a_new_key_forgets_no_payment`, `an_einvoice_that_goes_as_the_key_is_replaced_counts_as_paid`.

**Cost.** A thief can have rows held back as `came_back`, until `--as-stated`.
