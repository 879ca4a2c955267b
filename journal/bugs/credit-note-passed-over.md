# A credit note was passed over or forgotten

In each of three cases, an invoice that replaced a credited one was not [held back](corrected-einvoice-set-off-twice.md). If the credited one had been set off, and the other firm missed it too, the debt was set off again.

**With its parties swapped.** A credit note that has the invoice's buyer as its seller was taken to concern the other side of the book. It then neither withdrew the invoice that it named nor held back the next.
Now it holds back on both sides, unless every number that it names was sent on its own side and on that alone. If its own side of the files lacks such a number, the other side's invoice with that number is left out.

**Lost with the folder.** What credit notes said was only in `amendments.json`. A book showed one only by the invoices that it held back, so `recover` could not bring back one that had held nothing back yet.
Now each book's backup names the firms and sides concerned, and for a correction its number. `recover` takes them over, and so does a list that replaces a newer book.
Room for 32 is always kept, so the backup's length does not show them. If there are more, it says only that, and the new folder asks about every partner.
A credit note that was seen after the last sending has left no trace on the servers, and must be shown again.

**For an invoice that a new folder had never seen.** Servers show only the newest book until a run is published. A credit note for an invoice of an earlier one, with a firm that the newest lacked, was taken to concern no setoff.
Now it holds back while any book since that of the last statement may be missing.

**Tests.** The four `twice::a_credit_note_…` in `bin/gridlock/tests/cooperative`, and `a_book_carries_what_is_amended_to_other_folders_and_keeps_its_length` in `crates/client/tests/client`.
