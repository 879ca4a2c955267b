# An edit revives an expired list

**Fixed.** Found by a review of the fixes for the clients, on real servers at `cb91d9b`.

**How it showed.** A firm is told that its book has expired. It withdraws one invoice, gives a pay day or changes a choice. All its other invoices then take part again, although it may have paid them since, and are set off if the other firm lists them too. Without the edit nothing is.

**Cause.** Each edit sends the whole list as a new book, which stands for as many runs as any.

**Fix.** Once the book has expired, a withdrawal, a pay day, a choice or an addition is kept in the folder and not sent. It fails with `book_expired`, and asks for all open invoices. Sending the list again as it stands is still possible on the command line, since that is asked for in so many words.
Until then an edit is sent, since the book is in a run or may yet be. Like any sending, it starts the book's runs anew. `--book-stands-days` is the limit that an edit does not renew.

**The test** is `withdrawing_one_invoice_of_an_expired_book_brings_no_other_back`.

A review of this fix found that `status` then said that the earlier book might be used, and advised sending again, which revives the list. It now asks only for the open invoices (`status_does_not_advise_sending_an_expired_list_again_after_an_edit`). The page went on offering it, with a button that did so. It now asks for the open invoices too, and never sends an expired or ended list again (`the_page_does_not_offer_to_send_an_expired_list_again_after_an_edit`).

A review of the clients showed the page's offer on real processes and in a browser, where 1,000.00 was set off. The same followed from repeating the failed `withdraw`, which no longer found its invoice and advised a bare `send`. It now fails as it did the first time, or points to `status` if the servers do not answer (`a_repeated_withdrawal_does_not_advise_sending_an_expired_list_again`). The first fix also let [a server tell an edit](a-server-could-tell-an-edit.md).

After the fix, another review opened the page in a browser after a pay day was kept back from an expired book. It asked for the open invoices, and had no button to send the list again.

Another review read the change for a repeated withdrawal, saw its test fail without it and pass with it, and found nothing.
