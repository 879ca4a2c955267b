# A confirmation covered a credit note that came after the question

**How it showed.** Found by a review of [the fix for unshown confirmations](a-repeated-sending-confirmed-a-new-debt.md). A credit note for 10.00 held back a supplier's e-invoices, and both firms were asked. Before they answered, an invoice of 1,000.00 that had been set off was credited and issued anew, and both files reached their folders. Sending those with `--as-stated` named nothing, and the 1,000.00 were set off twice.

**Cause.** `shown.json` says which invoices were held back, and not by which credit note. The answer settled all of that firm's, also one that the same sending had just read.

**Fix.** When a folder first reads a credit note or a correction, it forgets that it has asked about that firm's. The next sending asks again.

**Test.** `a_confirmation_answers_for_no_credit_note_that_came_after_the_question`.
