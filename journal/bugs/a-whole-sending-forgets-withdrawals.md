# A whole sending forgets withdrawals that are known only by their firm

**Fixed by [a book without a list](../offers/a-book-without-a-list.md).** Marks always have room, and no file lifts one. The test is `old_withdrawals_keep_no_new_invoice_from_watch_and_end_a_month_after_their_files`.

## Under the earlier design

Suspected by a review of the fixes for the clients, and shown on real servers at `c01a30e`.

**How it shows.** A firm withdrew 3,000 bills of one supplier, so its book's backup [named only that supplier](watch-sent-a-withdrawn-invoice-again.md). On a second computer a person then sent the whole list, without any of them. `watch` sent one again from the next export, without a word.
The sending that itself replaces a newer book does not do this, since it takes that book's withdrawals over afterwards. The next one does, or the first after `recover`.

**Cause.** A whole sending forgot every firm that stood for its withdrawn numbers, so that `watch` could add that firm's invoices again.

**Fix.** It forgets only the firms and sides of which it has an invoice.

**What was tried for the rest.** We kept all such firms for good. The withdrawn bill then stayed out, but so did every new invoice of those firms, and nothing that a person could do ended that. `watch_in_a_new_folder_does_not_send_again_what_was_withdrawn` failed, since it asks for that way out. A thief of the key could also have stopped `watch` for good by naming every supplier. So it was undone. The folder does not have the numbers, and cannot tell the two kinds apart.

**Tests.** `a_whole_sending_without_a_firms_bills_does_not_forget_that_they_were_withdrawn`. Expected to fail is `nor_does_one_with_another_bill_of_that_firm`.

A review repeated the case on real servers. The withdrawn bill and a new one without a date stayed out and were named. An invoice to that firm and another firm's bill were not left out. Nor was a later bill of that supplier, by [a change that has since been undone](old-withdrawals-fill-the-backup.md). Now that one stays out too.
