# A second GnuCash account named Gridlock had the old runs booked again

**Found by** a model's review of the design at `aeb6ae80`, which showed it on real servers.

**How it showed.** The bookkeeper added an expense account `Gridlock` for the cooperative's fees, and the next call booked run 1 again.

**Cause.** The first account of that name was taken, of any type.

**Fix.** Runs are read from all Bank accounts of that name, and booking demands just one. A file without any record, such as that of a new year, now meets [the question about runs that look booked](a-run-booked-by-hand-was-booked-again.md).

**Test.** `test_another_account_with_the_clearing_accounts_name_hides_no_run`, in `bin/gridlock-firm/tests/ledgers`.
