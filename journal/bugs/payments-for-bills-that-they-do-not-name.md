# A payment left bills on offer that it had paid without naming them

**Found by** a model, in the check of the fixes to the readers and connectors, and another on real servers.

**How it showed.** These left a paid bill on offer without a word: an advance with a discount or in part; PayPal with a fee, or before the invoice; "RE-1001 bis RE-1004" after a setoff; a mistyped number; and a bill that was paid less the payer's own invoice. And after `send --add`, a payment by reference closed all of its firm's bills.

**Cause.** A doubt was raised only if one invoice had a fitting amount, and only on the payment's own side. The references of listed invoices are not kept.

**Fix.** What the named bills do not explain holds back all that it may concern, and a fitting amount only narrows that. That is a firm's invoices of the next three weeks, if its earlier ones cannot have taken the payment; those of any firm whose name is in a stranger's text; and its other ones, if the payment exceeds what setoffs and credits left.
Just another bill's amount is asked about unless the text speaks of a part. Invoices on the other side wait if the payment names them, or falls short by them. An added payment with an unknown reference holds back, where it closed.

**Test.** In `unclear_payments.rs`: `an_advance_holds_back_the_invoices_that_follow_whatever_its_amount`, `a_payment_service_may_take_a_fee_or_pay_before_the_invoice`, `a_payment_beyond_what_is_left_of_its_bills_may_be_for_any_others`, `a_mistyped_number_hides_no_exact_amount`, `a_net_payment_holds_back_the_sale_that_it_may_have_settled` and `an_added_payment_by_reference_closes_only_its_invoice`.

**Cost.** One question for each such payment, also if it paid a bill that was never among the files and a new one follows within three weeks. A firm with invoices on both sides has each payment's text searched twice as often.

**No fix** was found for a part payment to a payee to which nothing points. It has the form of a power bill, and [to hold back all that it may concern](../reading-files/cannot-tell.md#a-payment-that-matches-nothing) stops an ordinary firm.
