# A reissue that was paid showed a refund that nobody owed

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** 300 were set off on 41, and 700 paid on its reissue. Both firms were told of a refund of 300.

**Cause.** All that was left of a closed e-invoice counted as paid.

**Fix.** A payment counts as made less the account's deficit, unless a bank statement shows more or other open e-invoices cover that. This lowers the refund, and frees no invoice.

**Tests.** `a_reissue_that_is_paid_leaves_no_refund_and_holds_back_no_later_trade`.

**Cost.** A reissue that is paid in full shows its refund only if a bank statement shows the payment.
