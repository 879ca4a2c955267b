# `watch` still revived expired invoices in two cases

**Fixed.** Found by a review of [the first fix](watch-revives-an-expired-list.md), on real servers at `cb1e896`.

**How it showed.**
- A firm sent the same file 28 times for one run, as `watch` does with frequent exports. Its book expired, and another file was written. `watch` sent the untouched file's invoices again, and 1,000.00 was set off. After three sendings nothing was.
- A file that `watch` had never read was older than a person's last sending, and had lower amounts. After that book had expired, `watch` sent them.

**Cause.** The note of what has not been sent ended only with a later book. But from the 26th sending on, [an unchanged list repeats the last book](servers-saw-whether-a-list-had-changed.md). And a lower amount always counted as news, so that a file's wrong time hides no payment.

**Fix.** A sending that succeeds ends the note too, which takes one more synced write. Once five servers say that the book has lapsed, its invoices in older files are left out whatever their amounts, which hides no payment either.

**The tests** are `files_whose_sending_repeated_a_book_expire_with_it` and `a_lower_amount_in_a_file_from_before_an_expired_book_does_not_bring_it_back`.

Another review ran both cases through their last night on real servers. Nothing expired was set off, and a fresh export was. Each [comes back with one more fault](a-failed-sending-lets-watch-revive-invoices.md): a kill just after the save, or a round with three servers down.
