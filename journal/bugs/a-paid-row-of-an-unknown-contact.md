# A paid row was passed over if its contact was not known

**Fixed.** Found by a review of the clients, on real servers at `c01a30e`.

**How it showed.** An export with names and no ids had bill 41 as Paid. Either the supplier had been renamed and the export was sent with `--add`, or the bill was an e-invoice beside it, so that nobody had been asked for that contact. The command succeeded, and 1,000.00 of the paid bill was set off.

**Cause.** [A paid row](a-paid-row-left-its-invoice-in.md) counted only if its firm was known, and nobody is asked for the contact of a paid row.

**Fix.** Such rows are kept by side and number. An invoice with that side and number is left out (`contradicted`), and the contact is asked for unless the names agree. A file that has the invoice as open means another firm by another name.
This is no error, since a supplier could then stop `watch` by the choice of a number. With `--add`, an invoice of the list is withdrawn if the names agree. If they do not, that is the error `unknown_contact`, and `--despite-errors` withdraws it.

**The test** is `a_paid_row_counts_though_its_contact_is_not_known`.

A review attacked the fix on real servers with rows that have no name, with `watch`, with the page and with numbers that agree by chance, and it held, but [a row with another id](a-paid-row-under-another-id.md) was still passed over.
