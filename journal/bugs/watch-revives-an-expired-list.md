# `watch` revives an expired list

**Fixed.** Found by a review of the fix for [edits](an-edit-revives-an-expired-list.md), on real servers. That fix did not touch `watch`.

**How it showed.** `watch` told a firm that its book had expired. Then one small export was written again. The invoices of another, untouched file took part again, and 60.00 was set off. Without the new export nothing was.

**Cause.** Whenever any file is new, `watch` carried over the invoices of the old ones, and sent them all as a new book.

**Fix.** Once the book's last run has closed, or a cut of the quota has ended it, `watch` leaves out what is carried, and names each invoice. That includes the book's invoices in a file that it never read, if the file is older than a person's last sending or a takeover. Without the word of five servers on the book, it lists the files and sends nothing.

Rows count as read before their book is saved, so that alone would take a fresh export for an old one after a failed sending. The folder therefore notes which invoices files have given since the last admitted book (`unsent.json`), and those stay. The note names that book's sequence number, so any later book ends it, whoever sends that and wherever a crash falls.

While the book stands, a new file still starts its runs anew for all invoices, as any sending does. `--book-stands-days` is the limit that this does not renew.

**The tests** are `one_new_file_brings_back_no_expired_invoice_of_an_old_one` and `a_fresh_export_whose_sending_failed_does_not_expire_with_the_book_before`.

A review attacked this on real servers, with three of them down, after a cut quota, after 28 sendings for one run, and with files that `watch` had never read. With three down, `watch` failed after two minutes, and once they were back it sent a fresh export and left an untouched one out. No test in CI waits that long. The last two cases [still brought invoices back](watch-still-revived-expired-invoices.md).
