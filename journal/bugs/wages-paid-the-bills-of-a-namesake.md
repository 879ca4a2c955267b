# Wages paid a namesake's bills, and "Group EUR" was a batch

**Found.** A model found both, in a check of the fixes to the readers. They were never released.

**How it showed.** Wages coded `SALA` to Hans Müller took out every bill of Spedition Hans Müller GmbH, which has another account. An entry "Vodafone Group EUR 45.00" without a party held back all payables.

**Cause.** A firm's earlier invoices counted as paid before the purpose was looked at. Words for a batch were sought in the text without its spaces, which had `GROUPE`.

**Fix.** If the bank's code says that a payment is for no invoice, a like name is not enough, nor the same name with another account. A contact, the firm's account, an invoice's number or its exact amount still count, since a freelancer may be paid with the staff. A short word for a batch must stand within one word.

**Test.** In `unclear_payments.rs`: `wages_to_a_suppliers_namesake_pay_none_of_its_bills` and `a_short_word_for_a_batch_is_not_found_across_two_words`.

**Cost.** A payment to a supplier is missed if it is coded as wages and has none of that evidence. So is a batch whose only mark is a short word with a space in it.
