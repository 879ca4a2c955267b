# A credit note can be passed over or forgotten

Both cases are open. In each, an invoice that replaces a credited one is not [held back](bug-corrected-einvoice-set-off-twice.md). If the credited one was set off, and the other firm misses it too, the debt is set off again.

**With its parties swapped.** A credit note that has the invoice's buyer as its seller is taken to concern the other side of the book. It then neither withdraws the invoice that it names nor holds back the next.
Nothing has been tried. It could count for both sides where only the other side has the number that it names.

**Lost with the folder.** What credit notes said is kept in `amendments.json`. A book shows one only by the invoices that it holds back, so `recover` cannot bring back one that has held nothing back yet. It is seen again if it is still among the files.
Nothing has been tried. The book's backup could carry them, if that left its length as it is.

**Tests.** `twice::a_credit_note_counts_although_it_has_the_buyer_as_its_seller` and `twice::a_credit_note_that_has_held_nothing_back_yet_outlasts_a_recovery` in `bin/gridlock/tests/cooperative` are expected to fail.
