# A debt came back under a third number

**How it showed.** Found by a review of [the fix for debts that are billed anew](debt-billed-anew.md), and then shown by two tests. Invoice 1 is set off, and entered anew as 9, which is held back. Then 9 is replaced in its turn. Between ledgers, in the same folder, the third number was held back too. It went ahead in two cases:

- The statement had been erased, and the firm had recovered into a new folder.
- Invoice 9 was credited, and the third came as an e-invoice.

**Cause.** In the first, all that was left of the setoff was the mark on 9, which held back only 9. In the second, the credit note seemed harmless, since 9 itself had no setoff.

**Fix.** Such a mark now counts as a stranded setoff with that firm. And a credit note for an invoice that was last held back as perhaps another's debt concerns that one's run.

**Tests.** `a_debt_that_is_billed_anew_twice_stays_held_back_after_its_statement_is_erased` and `a_credit_note_for_an_invoice_that_was_held_back_holds_back_what_may_replace`.

A review read the fix and ran its tests: it held, but [a setoff that left no mark](a-new-folder-knows-no-erased-setoff.md) was still unknown to a new folder.
