# Old withdrawals fill the backup, and keep new invoices from `watch`

**Open.** Found by a review of the fix that lets [a withdrawal outlast a whole sending](bug-watch-still-took-old-files-for-news.md), on real servers at `059e383`. That fix has made it last.

**How it shows.** A firm withdrew 1,500 bills, and went on with a small book. After each `recover` on its second computer, `watch` left out that day's new bill from the same supplier, since it "may have been withdrawn". A person's sending helped only until the next `recover`. With 10 bills nothing was left out. Nothing is set off wrongly, and the firm is told.

**Cause.** A folder now keeps a withdrawn number until a person sends it again, which for a paid bill is never. Paid rows in a `send --add` count too, and so does each invoice that is missing from a book which is taken over. Once the numbers have no room in the backup, every book names [their firms instead](bug-watch-sent-a-withdrawn-invoice-again.md).

**What was tried.** Two ways were worked through and not built. A whole sending could forget them once they are too many, but then `watch` could send a paid bill again, which is worse. Or they could be forgotten with age, but they have no dates, and adding those changes the backup's format.

**The test** is `withdrawals_from_before_a_whole_sending_keep_no_new_invoice_from_watch`, which is expected to fail.
