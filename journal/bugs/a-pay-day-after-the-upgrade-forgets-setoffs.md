# A pay day after the upgrade forgot an e-invoice's setoffs

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** `Facture N° 42` got a pay day before its file was read again, and was set off for 1,300 in all.

**Cause.** Nothing was carried over to the plain spelling if that had a row.

**Fix.** The old row is merged into a person's bare mark.

**Tests.** `a_pay_day_for_a_plainer_spelling_forgets_no_setoff`.

**Cost.** Nothing.
