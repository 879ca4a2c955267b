# A sending that was interrupted was forgotten

**How it showed.** Suspected by the model that wrote [the fix for a sending that reaches no server](a-failed-sending-was-forgotten.md), and shown by a review of it, on real servers at `5f5ce6f`. Without a connection, `send FILE` waits for a minute. It was interrupted.
Back online, `status` said that the servers held the book, and a bare `send` saved the old list, with a bill that had been paid.

**Cause.** Nothing was written until statements had been fetched. The same held if `--booked-through` named a run that only the servers could confirm. The page did likewise, with withdrawals and pay days too.

**Fix.** `send` first notes in `unlisted.json` that it was given files. The note ends when they are listed or refused, or when the whole list is given in another way. Until then `status` says that changes are not saved, and a bare `send` asks for the files.
The files are not listed before the fetch, since its statements may be a reason to refuse them.
The page does the same with files, and makes a withdrawal or a pay day before it fetches, as the commands do.

**Tests.** `the_old_list_is_not_sent_for_files_whose_…` and `no_change_is_forgotten_with_a_tab_…` in `bin/gridlock-firm`.
