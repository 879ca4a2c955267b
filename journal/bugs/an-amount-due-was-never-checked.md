# An e-invoice's amount due was never checked

Found by a model, testing 63808975.

**How it showed.** A KSeF invoice that carried the last one as a charge had 3,690.00 paid where 2,460.00 was owed. Advances, discounts on the whole, a rounded total, a prepaid amount that was not deducted and a deducted credit note gave wrong amounts too.

**Cause.** Each reader took one field, or the least of two, and passed over the other amounts.

**Fix.** `einvoice/amounts.rs` holds the amount against the total, and each reader goes through its schema's amounts. One that is not explained is a row with a doubt that needs its open amount. See [the decision](../reading-files/naming-what-is-understood.md).

**Test.** `an_amount_that_the_document_does_not_explain_waits` and `a_deduction_that_is_understood_comes_off` in `national.rs`, `the_amount_due_is_the_total_less_what_is_understood`, and the scene `an_einvoice_that_does_not_add_up_waits_for_its_open_amount`.

**Cost.** Such invoices need a `confirm` each. The backup has one more kind of doubt.
