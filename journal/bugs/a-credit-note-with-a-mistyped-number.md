# A credit note with a mistyped number was believed

**Fixed by [a book without a list](../offers/a-book-without-a-list.md).** A credit note lowers its account whatever it names. The wrong invoice may sit out, but the sum is right. The test is `a_credit_note_that_names_the_wrong_invoice_holds_back_what_may_replace`.

## Under the earlier design

**How it showed.** Found by a review of the fixes for credit notes, and then shown on real servers. E-invoice 41, a credit note for it that names "14", and the new invoice 44 come together. Both invoices were offered, though they are one debt.

**Cause.** A note that named an unknown number was doubted only if a setoff with that firm was at stake. Otherwise it was taken for that of an invoice which was never sent.

**Fix.** A credit note whose number is in no book and in none of the files counts as one that names no invoice. The e-invoices with that firm wait for one confirmation. A note that comes with its invoice holds nothing back, as before.
Corrections are not treated so. They are left out themselves, so they bill nothing twice, but [the old invoice can stay offered](a-correction-with-a-mistyped-number.md).

**No fix if the number is another invoice's.** If the note names an invoice that was sent, left the book and had no setoff, it is believed, and the credited debt can be billed anew and set off again. A true note for that invoice, followed by new trade, gives the very same files.
The only check would be to ask a person after every credit note of a firm with which anything was ever set off.

**Tests.** `a_credit_note_with_a_mistyped_number_holds_back_einvoices_that_were_never_sent`, and `a_credit_note_that_names_the_wrong_invoice_holds_back_what_may_replace`, which is expected to fail.
Three earlier tests had a note for an invoice that was nowhere. That invoice is now among their files, so that they still show what they did.

A review attacked the fix on real servers under `watch`: it held, and one confirmation released later e-invoices too. Two of those three tests were seen to fail still without the code that they guard, and the third was read.
