# An export's later due date hid that of the e-invoice

**Found by** a model that tested the firm's commands on seven real servers, with a control for each find.

**How it showed.** A bill was due in 3 days by its e-invoice, and in 40 by the export. It was set off.

**Cause.** The e-invoice's date counted only if the export had none.

**Fix.** The earlier counts, until a week after it.

**Test.** `a_bill_drops_out_before_the_due_dates_of_both_its_export_and_its_einvoice`.

**Cost.** A bill whose term was extended sits out the week before its first due date.
