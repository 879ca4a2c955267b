# After `--booked-through`, a restored ledger never got its missing runs

**Found by** a model's test of the connectors at `aeb6ae80`, on real servers.

**How it showed.** Run 2 was booked by hand, and the ledger was restored from before run 1. Neither run was booked or named, and the ledger showed 1,000 to pay for 500.

**Cause.** The answer was kept in the firm's folder, which a restore does not put back.

**Fix.** The ledger records the answer, as a run without payments. The folder's note counts only while the amounts bear it out, and is then moved into the ledger. That migrates the notes of `aeb6ae80` too. Otherwise the connector asks again.

A model's check of that fix found that a backup without the invoices seemed to bear the answer out. An invoice that was set off in part must now be there (`test_a_backup_that_lacks_the_invoices_bears_out_no_answer`). If all were set off whole, it still cannot be told.

**Test.** `test_a_restored_backup_takes_back_the_word_that_a_run_is_booked` and `test_an_answer_that_only_the_folder_has_is_moved_into_the_ledger`, in `bin/gridlock-firm/tests/ledgers`.
