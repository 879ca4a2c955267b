# One file overwrote the due date that another had given

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** A second copy with a later date brought back a bill that had dropped out. An export without due dates hid an e-invoice's. Both bills were set off when due.

**Cause.** A row took the invoice of the last file whole.

**Fix.** A file without a due date keeps the known one. Under `watch` the earliest of an e-invoice holds.

**Tests.** `a_second_copy_with_a_later_due_date_brings_back_no_bill`, `an_export_without_due_dates_hides_none`.

**Cost.** A true extension of an e-invoice's term needs a person's sending.
