# A bill that was already paid when `watch` first read it came back

**Fixed.** Found by a review of the fix for [old files](watch-still-took-old-files-for-news.md), on real servers at `059e383`.

**How it showed.** `watch` first read an e-invoice of 1,000.00 when that day's export already showed it as paid, and left it out. The next day's export no longer had the row. The bill then came from the untouched e-invoice, and was set off. So did one from a weekly list that was written on the day of the payment.

**Cause.** A contradicted row was remembered as read only if an earlier round had taken it from the same writing of its file.

**Fix.** The import gives the rows that it has left out as contradicted, and `watch` remembers those.

**The test** is `nor_does_a_file_whose_invoice_was_paid_when_it_was_first_read`.
