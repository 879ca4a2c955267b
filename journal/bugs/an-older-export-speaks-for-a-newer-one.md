# An older copy of an invoice spoke for a newer one

**Found.** A model found it, by testing the firm's commands through whole nights.

**How it showed.** In a folder with an export for each day, the older export's due date counted, and a lowered amount stopped the sending. A second copy of an e-invoice could bring a later due date.

**Cause.** The review kept the record of the first file by name, before the firm's rules could choose among the exports.

**Fix.** Each export keeps its own record (`Item::as_in`). Where one figure is needed, it is the lowest amount and the earliest due date.

**Test.** `each_export_keeps_its_own_amount_and_due_date` and `of_two_copies_of_an_einvoice_the_earlier_due_date_counts`.

**Cost.** Two exports that disagree about an amount are no longer an error.
