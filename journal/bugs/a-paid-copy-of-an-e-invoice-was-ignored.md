# A copy of an e-invoice that was marked as paid left it on offer

**Found by** a model's test of the firm's side at `7eb82344`.

**How it showed.** A second copy had 0.00 to pay. It was noted as settled, and the first was set off in full.

**Cause.** Only a ledger's row could close an invoice.

**Fix.** So can an e-invoice with nothing to pay.

**Test.** `a_copy_of_an_e_invoice_with_nothing_left_to_pay_closes_it`.
