# Payments with a fee, a discount or another bill did not add up, and others counted twice

**Found by** a model, in the check of the fixes to the readers and connectors, and another on real servers.

**How it showed.** A refund was missed after 600 and then 650 for two bills. Last month's text left this month's bill on offer once that statement had gone, or a stranger had paid in that amount. A payment that was long pending, came back with a fee, or bounced and was reopened showed a false refund. One on a bill that is credited in part did not count.

**Cause.** One sum served two ends. For a refund it must not be too high, and to keep other bills out it must not be too low. And the reader did not know what earlier statements had paid.

**Fix.** `bank/shares.rs` counts what a payment must have paid of an invoice: what the other bills that it may be for cannot have taken. Whatever may overpay an invoice holds back that firm's others. So two entries that may be one payment count once, and hold back as two would.
The reader starts from the sheet's sums. Pending payments are not remembered, and reopening forgets all. A return takes back one payment, with the same party and its amount but for a fee (`bank/returns.rs`).

**Test.** `scenes/payments.rs`, and in `unclear_payments.rs` from `a_payment_counts_for_what_it_must_have_paid_of_each_bill` on. One assertion in `bank.rs` had demanded that 250 for bills of 100 and 200 count for neither. Another model checked its change.

**Cost.** One question where a payment was pending for over six days, or a return has no text, and twice its amount would overpay the bill.

**What is left.** A return that names no invoice, and is alone in a statement that then goes, takes nothing back. Nor does any return end a refund that was already shown. Reopening the bill ends both.

**A model's check of this fix** found three false refunds that it had caused: from a named bill without a file, from bills that were withdrawn before the answer, and from one payment under two dates. A payment that does not pay off all its bills now counts only up to each one's remainder, and equal ones within four days are one. So such an overpayment shows no refund.
