# A bad file cost an invoice its pay day

**Fixed by [a book without a list](../offers/a-book-without-a-list.md).** Marks always have room. One that was only in a book which a thief replaced, and in a folder that is lost, exists nowhere. So older invoices then [wait until the firm has given its marks again](paid-bills-that-came-back.md). The test is `an_invoice_that_the_files_lacked_comes_back_with_its_pay_day`.

## Under the earlier design

**How it showed.** A supplier's second file contradicted an invoice, so `watch` withdrew it. When a person sent it again, it was back without its pay day, and could be set off just before it was paid. `send --despite-errors` lost the day in the same way.

**Cause.** Pay days are kept in the list. Those of invoices that `watch` withdrew [while a file was bad](a-small-file-hangs-the-importer.md) were in `watch.json`, which only `watch` read.

**Fix.** Whenever files take an invoice off the list, its pay day is kept in the folder, until a year after that day. Every way of listing files looks there.

A review of that fix found that the day was still lost if it was another computer's files that lacked the invoice. Now `recover` keeps the pay days of the list that it replaces, and a whole export those of the newer book that it replaces.

**Lost with the folder.** Those days were in no book, so a folder that had never seen the invoice with its day could not bring that back. A review showed it on real servers at `1b02ddb`: the bill was set off on its pay day.

Now each book's backup carries them, and [the credited numbers](a-credited-einvoice-came-back.md), in the room that its rows leave. So its length is what it was. `recover` and a whole export take them over.
A day that is over a month past, and further than the firm's margin, stops no invoice and is not carried.

There may be any number of them. If they do not fit, the credited numbers are left out, [firm by firm](one-credit-note-fills-the-backup.md), and then the days, and the backup says so. A folder that takes such a book over notes the date, and its own books hand that on.
It holds back each invoice that comes on the list and is not dated later, until a person confirms it (`earlier_key`). From a book under an earlier key it takes none of them, and asks in the same way. So it does if the servers no longer keep the newest book.

In that last case a stale folder did not ask about the invoices that its own earlier books had, although the lost book may have given them a pay day. The model that wrote [another fix](a-thiefs-pay-day-outlasts-the-key.md) found that by reading.
Now only later books count for an invoice having gone ahead (`a_stale_folder_asks_about_its_own_invoices_too_…`).

**Undated, or dated ahead.** At first an invoice without a date was asked about for only 31 days, and one that was dated ahead not at all, even if the folder had seen it in the thief's book.
Now the folder also asks, without a limit of time, about each invoice that any of its books had by the day of the takeover, and about each that comes on the list with a pay day. A number that is back with a later date, which is not ahead, is a new invoice.
For those 31 days, and until the first invoice has gone ahead, it also asks about any that is dated ahead when it is listed.

**Still open.** That leaves a bill which is in no kept book, if it has no date and comes back after those 31 days, or if it was dated ahead and comes back after that date or those days.
No folder can find it. Take a firm that listed it only in the book that the thief replaced, and another to which it is new. Their kept books, statements and files are the same bytes.
So asking the first means asking about every new invoice of the second, for ever: about all without a date, and about all with one, since any date may once have been ahead. That would stop `watch` for good, and was not built.

**Tests.** `suppliers::an_invoice_that_a_bad_file_hid_…`, `…_that_another_computers_files_lacked_…` and `…_in_a_new_folder` in `bin/gridlock/tests/cooperative`.
In the client's `folders.rs`, `a_book_carries_what_is_remembered_…` and `after_a_book_without_room_…`.
In its `thieves.rs`, `a_thief_cannot_drop_the_pay_day_of_a_bill_that_is_dated_ahead`, `…_without_a_date` and `a_pay_day_that_a_thief_has_left_for_a_later_bill_is_asked_about`.
Expected to fail: `a_thief_cannot_drop_the_pay_day_of_a_bill_that_no_kept_book_has_and_no_date_shows_as_old`.

A review attacked the question on real servers with an undated and a postdated bill that a thief had withdrawn, and it held. On the model, the doubt about a book that is gone [did not reach another stale folder](a-takeover-dropped-three-things.md), which is fixed.
Another review tried to bring that case about on real servers, and could not: they keep a firm's newest book for good. Three runs after it had expired, with statements kept for one, a stale folder still got its pay day and its choices.
