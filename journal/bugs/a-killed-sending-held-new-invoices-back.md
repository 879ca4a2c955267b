# A killed sending had all later new invoices held back

**How it showed.** Found by the check of the promises at `66e42cc`, in the scene `books-race-crashes-of-all-seven`. A `send` was killed after its book was admitted and before its receipts were stored.
From the next sending but one, every new invoice was held back as `may_bill_anew`, until a run with a later book was published. No setoff was wrong, and the firm was told.

**Cause.** Since [a folder reckons with books that it has never seen](debt-billed-anew.md), it took a book for admitted only by its receipts, a statement, or while the servers called it the newest. The next book made it forget that.

**Fix.** The folder keeps the names of the last 256 books that five servers have called the newest, in `admitted.json`.

**Test.** `a_sending_that_was_killed_before_its_receipts_holds_no_new_invoice_back`.
