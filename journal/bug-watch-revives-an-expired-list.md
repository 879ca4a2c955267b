# `watch` revives an expired list

**Open.** Found by a review of the fix for [edits](bug-an-edit-revives-an-expired-list.md), on real servers. That fix does not touch `watch`.

**How it shows.** `watch` told a firm that its book had expired. Then one small export was written again. The invoices of another, untouched file took part again, and 60.00 was set off. Without the new export nothing was.

**Cause.** Whenever any file is new, `watch` carries over the invoices of the old ones, and sends them all as a new book. `--book-stands-days` limits the harm, since what is carried does not count as sent again.

**What was tried.** Leaving out what is carried once the book has expired was worked through and not built. Rows count as read before their book is saved. So after one failed sending, the next round would take a fresh export for an old one, and leave all its open invoices out.

**The test** is `one_new_file_brings_back_no_expired_invoice_of_an_old_one`, which is expected to fail.
