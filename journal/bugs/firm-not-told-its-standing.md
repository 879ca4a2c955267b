# A firm was not told that its book had expired, its run was abandoned or it was suspended

**How it showed.** `status` said "The servers hold your book" of one that had expired, and `watch` said nothing. The statement of an abandoned run was "not there", like that of a run still to come.
`send` told of a suspension only if five servers answered again within 250 ms, and never in `--json` or through `--notify`.

**Cause.** Only the page worked out a book's expiry, from its receipts, which a recovered folder lacks. Nothing read the account's abandoned runs.

**Fix.** An account now has its book's last run. One piece of code turns an account on which five servers agree into sentences and codes, for `status`, `statement`, `recover`, `watch` and the page. `watch` tells of each once.
`statement --run` fails with `abandoned`, and `send` reports `is_suspended`.

At first only runs since the firm's last statement were told as abandoned, so `watch` said nothing of one if a later run was published before it looked. It now goes by the last abandoned run that it has told of.

**Tests.** `a_firm_is_told_once_that_its_run_was_abandoned_its_book_has_expired_or_it_is_suspended` and `watch_tells_of_an_abandoned_run_however_late_it_looks`, in `bin/gridlock/tests/cooperative/watching.rs`.
