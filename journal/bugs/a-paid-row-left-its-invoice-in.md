# A row that says "paid" left its invoice in the book

**Fixed.** Found by a review of the clients, on real servers at `640f95c`.

**How it showed.** `send --add` of an export that has a bill at 0.00, or as Paid or Voided, called that row left out and the book saved. The bill stayed in the book, and was set off. If both firms voided an invoice and entered it anew in one export, 2,000.00 were set off on 1,000.00.
The same happened if an older export lay beside the new one, or if a payment had its own row under the invoice's number.

**Cause.** Such rows were dropped before they were matched with any invoice.

**Fix.** An invoice is left out, with the finding `contradicted`, if another file shows it as not open, or if any row deducts from it. `--add` withdraws it. One file may still have an invoice as voided and again as open.

**The test** is `a_row_that_shows_an_invoice_as_paid_takes_it_out`.
