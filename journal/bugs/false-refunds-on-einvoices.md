# A credit for a short payment, or a rewritten e-invoice, showed a false refund

**Found by** a model that tested the firm's commands on seven real servers.

**How it showed.** Of 100, 90 was paid and 10 credited: a refund of 10. After a setoff of 60 an e-invoice was written anew as 40: a refund of 20.

**Cause.** What a payment leaves counts as paid, and no e-invoice is taken to show a setoff. Both are safe for offers, but refunds used them too.

**Fix.** Refunds rest on neither. Offers are as before.

**Test.** `a_credit_note_for_what_a_payment_left_shows_no_refund` and the one after it.

**Cost.** A refund is missed if that rest was paid unseen, or if a price was truly cut to just the remainder.
