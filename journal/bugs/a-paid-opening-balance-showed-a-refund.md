# A paid opening balance showed a refund

**Found by** a model, testing 63808975 on seven real servers.

**How it showed.** In Tryton an opening balance of 900.00 and its payment were not reconciled. The supplier's balance was 0.00, and the firm was told that it was owed a refund of 900.00.

**Cause.** Connectors leave out debts that are no invoices, and sent their payments as plain credits.

**Fix.** A credit beside such a debt is sent as one that may be spent. It lowers what is offered as before, and its account's balance counts as guessed, which shows no refund. The rule is shared, so it covers an advance that came back in GnuCash too.

**Test.** `test_a_payment_beside_an_opening_balance_is_no_refund_and_still_lowers_what_is_offered`.

**Cost.** A true refund in that account is not shown until the lines are reconciled.
