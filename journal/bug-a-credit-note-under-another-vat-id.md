# A credit note under another VAT id is passed over

**Open.** Named as a limit by [the fix for tax numbers](bug-credit-note-with-another-number.md), and shown by a tester of that fix on real servers at `37a3999`.

**How it shows.** E-invoice 41 is set off. The seller credits it under a second VAT id, and then issues it anew as 44 under the first. If no invoice of that seller is among the files when the buyer's program reads the credit note, it does not hold 44 back. The seller's program does not take the credit note for its own.

**Cause.** A credit note is placed by the ids and names in the files that come with it, and in the contacts. Nothing looks at the invoices that were sent before.

**What a fix would take.** The folder knows the name and number of 41, so this can be told. The import would have to be given the earlier books' names, and the seller be asked about its own second id. That was not tried.

**The test** is `a_credit_note_under_the_sellers_other_vat_id_holds_back_what_may_replace`, which is expected to fail.
