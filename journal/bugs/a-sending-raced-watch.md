# A sending or a takeover raced `watch`

**Fixed.** Suspected by a review of the fixes for the clients, and shown on real servers at `c01a30e`.

**How it showed.**
- A person saved a book without a paid bill while `watch` was listing an earlier export. `watch` then saved the bill again.
- A withdrawal that was saved while `send` was listing its files was undone.
- `recover` took over a newer book while `watch` was reading its files. `watch` then put an older, higher amount back.

**Cause.** Only `watch`, withdrawals and pay days took [the lock](an-edit-hit-too-much-or-was-undone.md) that covers the steps from the old list to the new. And `watch` compared its files with a book that was taken over before it took that lock.

**Fix.** Listing files, confirming the list and `recover` take it too, on the command line and in `ui`. Whoever comes second is refused with `in_use`, and `watch` tries again in its next round. Under the lock, `watch` compares again if a book has been taken over meanwhile.

**The tests** are `a_sending_of_files_neither_undoes_another_command_nor_is_undone_by_watch` and `watch_does_not_undo_a_book_that_is_taken_over_while_it_reads_its_files`.

A review of the clients showed the first case on real processes too, where 1,000.00 was set off, and found that [a refusal was forgotten](a-sending-that-met-watch-was-forgotten.md).

After the fix, another review raced `send` against `watch` ten times on real servers, with 1,500 bills. Each sending was refused with `in_use` or stood. `recover` was checked only by reading.
