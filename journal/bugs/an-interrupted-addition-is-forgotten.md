# An interrupted `send --add` is forgotten after another

**Fixed.** Found by a review of [the fix for interrupted sendings](an-interrupted-sending-was-forgotten.md), on real servers at `66e42cc`.

**How it shows.** `send --add` lowers a bill from 10.00 to 4.00, and is interrupted while it waits for the servers. `status` says that changes are not saved. After `send --add` of another file it no longer does, and the book still has 10.00.
Also, after an interrupted `send FILE`, `withdraw` saves the old list without a warning. There `status` stays right. Neither interrupted sending was ever called saved.

**Cause.** `unlisted.json` notes the kind of sending and not its files, so any addition passes for the one that was lost. Only a bare `send` and the page's sending again ask for the files.

**Fix.** The note now has a digest of each added file. It ends when those very contents are listed or refused, or when the whole list is given. A name would not do, since the next export may have the same one.
An edit still goes ahead, since a withdrawal must not wait. It says that its book is not up to date, and which files to send (`has_unsaved_changes` in JSON).

**Tests.** `no_other_addition_takes_the_place_of_one_that_was_cut_short` in `bin/gridlock-firm`, and `an_edit_says_that_its_book_lacks_files_whose_sending_was_cut_short`.
