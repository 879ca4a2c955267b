# A credit note under another VAT id was passed over

Named as a limit by [the fix for tax numbers](credit-note-with-another-number.md), and shown by a review of that fix on real servers at `37a3999`.

**How it showed.** E-invoice 41 is set off. The seller credits it under a second VAT id, and then issues it anew as 44 under the first. If no invoice of that seller is among the files when the buyer's program reads the credit note, it does not hold 44 back. The seller's program does not take the credit note for its own.

**Cause.** A credit note was placed by the ids and names in the files that came with it, and in the contacts. Nothing looked at the invoices that had been sent before.

**Fix.** The folder keeps the name that a credit note or a correction gives. Unless it names invoices that were sent with its own id, it also counts for each firm that any book here has under that name. If no book has its id, it counts for each firm with a number that it names, too.
That may be chance, so nothing is withdrawn: it counts there as a note that names no invoice, and a person is asked once.
The buyer's program is enough, since an invoice is set off only if both firms offer it. The seller's reports the error `not_ours` until it is told that the second id is its own.

**Test.** `a_credit_note_under_the_sellers_other_vat_id_holds_back_what_may_replace`. It also shows that a known supplier's credit note for its own invoice 41 holds back no other's.

A review read the fix for questions that never end and ran its test, and found nothing.
