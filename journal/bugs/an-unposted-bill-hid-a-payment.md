# In Tryton, a bill that awaited posting hid a payment

**Found by** a model's review of the design at `aeb6ae80`, which showed it on real servers.

**How it showed.** A bill of 1,000 was paid and the payment not allocated. Once another bill of 1,500 was validated, the paid one was sent and set off.

**Cause.** All of a partner's lines outside posted invoices were added up, debts too.

**Fix.** Both connectors give plain lines, and one rule sends those that lower the account.

**The first fix went too far.** A model's check of it found that a refund which had been received, and not reconciled, was demanded again. Lines of Tryton's cash and statement journals now cancel payments (`test_a_payment_that_came_back_holds_nothing_back`).

**Test.** `test_a_bill_that_awaits_posting_hides_no_payment`, in `bin/gridlock-firm/tests/ledgers`.
