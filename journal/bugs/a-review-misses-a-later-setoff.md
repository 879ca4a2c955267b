# The page weighed a payment without a setoff that came after the drop

**Found by** a model, in the check of the firm's side, by reading.

**How it showed.** E-invoices and a bank statement were dropped. Then the page fetched a setoff of 30.00 on a bill of 100.00. A payment of 70.00 without a number did not close that bill, which stayed on offer.

**Cause.** The files were read once, and that reading was sent.

**Fix.** Files with a bank statement are read again, for the review and the sending, once the book or the statements have changed. That asks the servers nothing. A setoff that the page has not fetched when the files are sent still does not count.

**Test.** `a_payment_is_weighed_against_a_setoff_that_was_fetched_after_its_review`.

**Cost.** One more reading of such files after each sending or night, while they are on the page.
