# After a failed or killed sending, `watch` can still revive expired invoices

**Fixed by [a book without a list](../offers/a-book-without-a-list.md).** An offer counts from its file's date, so there is no note to lose. The test is `files_that_were_sent_twice_expire_with_their_book`.

## Under the earlier design

Found by a review of [the second fix](watch-still-revived-expired-invoices.md), on real servers at `109a1ec`. Both cases are what is left of that fix's two.

**How it shows.**
- A file that `watch` had never read was older than a person's last sending, and had lower amounts. That book expired. A round of `watch` failed, with three servers down. The next sent the old file's invoices, and 900.00 was set off. Without the failed round they were left out.
- A firm's 27th sending of one file for a run was killed between its receipts and the next write. The book expired, and another file was written. `watch` sent the untouched file's invoices again, and 1,000.00 was set off. With the same kill at the third sending, nothing was.

Either may have been paid since. Exporting the file again, or sending the open invoices, puts it right.

**Cause.** What is noted as given and not yet sent outlives the book before it, so that [a fresh export is not lost](watch-revives-an-expired-list.md). A round notes a lower amount like that even if its file is old. And a repeated book has no new number, so only a write after the save ends the note.

**What was considered.** No fix was built, for lack of time. If old files counted for nothing whatever the note says, `watch` would drop the files of a person's own failed sending, which are always older than that sending. So the first case needs a round to list such an amount without noting it. The second needs the note to end in the same write that stores the receipts.

**The tests** are `nor_does_it_after_a_round_whose_sending_failed` and `so_do_they_if_that_sending_is_killed_after_its_save`, which are expected to fail. To be quick, the first fails its round by the quota. The second puts the note back in place of a kill.
