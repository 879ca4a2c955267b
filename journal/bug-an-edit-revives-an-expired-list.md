# An edit revives an expired list

**Open.** Found by a review of the fixes for the clients, on real servers at `cb91d9b`.

**How it shows.** A firm is told that its book has expired. It withdraws one invoice, gives a pay day or changes a choice. All its other invoices then take part again, although it may have paid them since, and are set off if the other firm lists them too. Without the edit nothing is.

**Cause.** Each edit sends the whole list as a new book, which stands for as many runs as any.

**What was tried.** No fix yet, for lack of time. An edit could be kept and not sent once the book has expired. But a book whose last run is still being cleared stands again if that run is abandoned, so there the edit must be sent, and must not prolong the rest. Until then, `--book-stands-days` limits the harm, since an edit does not renew those days.

**The test** is `withdrawing_one_invoice_of_an_expired_book_brings_no_other_back`, which is expected to fail.
