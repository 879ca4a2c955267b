# Old withdrawals fill the backup, and keep new invoices from `watch`

**Fixed by [a book without a list](../offers/a-book-without-a-list.md).** A mark ends 30 days after the last file that had its invoice, and takes padding meanwhile. The test is `old_withdrawals_keep_no_new_invoice_from_watch_and_end_a_month_after_their_files`.

## Under the earlier design

Found by a review of the fix that lets [a withdrawal outlast a whole sending](watch-still-took-old-files-for-news.md), on real servers at `059e383`. That fix has made it last.

**How it shows.** A firm withdrew 1,500 bills, and went on with a small book. After each `recover` on its second computer, `watch` left out that day's new bill from the same supplier, since it "may have been withdrawn". A person's sending helped only until the next `recover`. With 10 bills nothing was left out. Nothing is set off wrongly, and the firm is told.

**Cause.** A folder now keeps a withdrawn number until a person sends it again, which for a paid bill is never. Paid rows in a `send --add` count too, and so does each invoice that is missing from a book which is taken over. Once the numbers have no room in the backup, every book names [their firms instead](watch-sent-a-withdrawn-invoice-again.md).

**What was tried, and undone.** For each firm and side, the folder and the backup kept one day: that of the last withdrawal, or the latest date of a withdrawn invoice if that is later. `watch` did not leave out an invoice that was dated after it.
That brought a wrong answer, which we foresaw and a review showed on real servers: a withdrawn bill that came back with a later date passed for new, and was set off. The old bug only leaves invoices out and says so, so the fix was undone.

No fix is possible while the backup's length tells servers nothing. A firm can withdraw any set of numbers, and there are more such sets than backups of one length. So two sets share a backup, and some number is withdrawn in one and new in the other.
A folder that has only the backup must leave out both, or send a paid bill again, which is worse. Forgetting numbers at a whole sending or with age does the latter. Shorter tags would only move the limit, and were not built.

**Tests.** `a_withdrawn_bill_without_room_stays_out_of_watch_under_a_later_date` guards against that attempt. Expected to fail is `withdrawals_from_before_a_whole_sending_keep_no_new_invoice_from_watch`.

Another review checked the undoing: nothing of the attempt is left, and on real servers the redated bill is left out again.
