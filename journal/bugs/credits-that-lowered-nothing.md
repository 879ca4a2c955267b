# Four credits and payments lowered nothing

**Found by** a model's test of the firm's side at `7eb82344`. In each, more was set off than was owed.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A credit note showed 1,000 prepaid and 0.00 due, and the reissue was set off in full | Its amount was the amount due | The prepaid amount counts too, up to its invoice's. A first fix lacked that limit, and showed a false refund if both had nothing due. | `a_credit_note_that_has_been_allocated_keeps_its_amount` |
| An unsigned `Gutschrift` or `Zahlung` was answered as no debt, and dropped | Only English types counted as credits | So do those of a dozen languages, and usual codes. Others are still dropped, since an order or a quote is no debt either. Only a type's end counts: a first fix took a `Zahlungserinnerung` for a payment. | `a_credit_or_a_payment_that_is_said_to_be_no_debt_needs_no_sign` |
| GnuCash offered a bill that was paid in the register a day before its posting | Only later payments counted | An earlier one does if it names the number, or has the amount and the name within three weeks | `test_so_does_one_from_before_the_bill_was_posted` |
| Tryton's credit note with another payee was sent in no form | It was left out like such an invoice | It is sent | `test_a_credit_note_with_another_payee_lowers_what_is_offered` |
