# A payment that matched nothing was passed over

**Found.** A model found it, in [a check of the firm's side](../checks/check-of-the-firms-side.md#bank-statements).

**How it showed.** A bill that was paid under another name, account and amount, and without its number, was sent without a word.

**Cause.** No match meant no payment.

**Fix.** The firm is asked once who that party is, and the invoices to which anything points wait: see [cannot tell](../reading-files/cannot-tell.md). Until the answer, an invoice to which nothing points is still sent.

**Test.** `a_payment_that_shares_nothing_with_its_invoice_is_asked_about_once`. `a_strangers_part_payment_holds_its_invoice_back` is expected to fail.

**Cost.** One warning for each payee or payer, until it is answered. A chance likeness of amounts holds an open invoice back until then.
