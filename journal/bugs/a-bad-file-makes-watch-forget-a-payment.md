# A bad file made `watch` forget a payment

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** While a scan lay in the folder, a bill came and was paid. Once the scan and the bank statement had gone, it was set off.

**Cause.** New invoices were taken out of such files before they were read.

**Fix.** All is read, and new invoices only go without a slot.

**Tests.** `a_bill_that_comes_and_is_paid_beside_a_bad_file_stays_out`.

**Cost.** Each takes a mark's room meanwhile.
