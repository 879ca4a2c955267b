# `watch` still took old files for news, and missed new ones

**Fixed.** Found by a review of the fix for [unchanged files](watch-took-an-old-file-for-news.md), on real servers at `cb91d9b`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `watch` could not send a night's exports, since one had an error. A person sent a book without a paid bill. When the other export was mended, the bill came back and was set off. | Only a file that had been read counted as old. | So does an export that is older than a person's last sending, unless it shows a lower amount. | `an_export_that_watch_reads_late_undoes_no_later_sending` |
| One day's file showed a bill as paid, and the next day's no longer had it. It came back from an untouched file, and was set off. | A row that was left out once was forgotten. | A row that is contradicted is still remembered as read. | `an_old_file_brings_back_no_invoice_that_another_once_showed_as_paid` |
| An open bill was in an e-invoice and in the ledger. Once it had left the book, no export brought it back. That fix had caused this. | Only the first file with an invoice was looked at. | Any new file that has it counts. | `an_old_file_does_not_hide_that_a_new_one_has_the_same_invoice` |
| A `send --add` with a paid row was killed. `watch` sent another file, and `status` no longer reminded anybody. The bill was set off. | Any list from `watch` made good an interrupted sending. | None does that carries invoices over. | `an_old_file_does_not_make_good_a_sending_that_was_cut_short` |
| A bill was withdrawn, and a person then sent a book without it. The next export still had it, and it was set off. | A whole sending forgot all withdrawals. | It forgets those of the invoices that it has. | `a_withdrawal_outlasts_a_whole_sending_that_lacks_its_invoice` |
