# Once a number had had another date, the old invoice was offered in full again

**How it showed.** Found by a review of the clients, on real servers at `640f95c`. Of an e-invoice of 1,000.00, 300.00 were set off. It was then sent from the accounts, truly booked and with the day of entry as its date, and later as an e-invoice again. In all 1,300.00 were set off. An old export did the same after its numbers had been used again.

**Cause.** Another date made a new invoice unasked if the amount showed every setoff, since it then makes no difference. But that was kept for every later listing of the number, including those for which it does.

**Fix.** A listing that does not show the earlier invoice's setoffs is held back (`redated`), unless a person has said that the number with this very date is a new debt.

**Test.** `an_invoice_keeps_its_setoff_although_its_number_has_had_another_date`.
