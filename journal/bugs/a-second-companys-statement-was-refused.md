# Tryton refused a second company's statement as a repeat

**Found by** a model's test of the connectors at `aeb6ae80`, on real servers.

**How it showed.** Two members kept their books in one database. Once the first had imported run 1, the second was told by the guide to delete its own.

**Cause.** The last line's text was the same for every firm, and Tryton's rules remember the lines of all companies.

**Fix.** Nine digits from the firm's id follow the run's number. The id itself would read better, but the rule that firms already have would then stop matching, and stop guarding without a word.

**Cost.** A run that was imported from a file of `aeb6ae80` is not recognised in a file that is written anew.

**Test.** `test_another_firms_statement_of_the_same_run_is_no_repeat`, in `bin/gridlock-firm/tests/ledgers`.
