# A credit note counted twice beside an export

**Found by** a model that tested the firm's commands on seven real servers, as a lead.

**How it showed.** A note of 60 for an exported bill of 100 also held back another bill of 70. One that named nothing held back a sale too.

**Cause.** The named row was left out of the export, and the credit still lowered the account.

**Fix.** The row stays, held back as `credited`, and takes up the credit. A note counts only on the side where the export has a row with its number and amount.
An export that shows the bill net, or the credit under another number, may show a payment or a second credit. So there both still count until the file has gone, and the warning says so.

**Test.** `a_credit_note_that_the_export_has_too_counts_once`.

**Undone, for notes that name their bill.** A model that checked the fix found that the row then left no trace. So the bill was set off when the same export came without the note, and a true refund was not shown. That is worse than holding back too much. The test is expected to fail, and so is `a_credit_note_that_the_export_may_lack_counts_until_its_file_has_gone`.
