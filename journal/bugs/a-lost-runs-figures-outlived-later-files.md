# A lost run's figures outlived later files

**Found by** a model's [search of payers' lives](../checks/lives-of-firms.md#payers), at seed 201627, where the final check refused the run.

**How it showed.** A restore lost the book of one computer's run. The other computer sent a statement that showed the bill as paid. The same request was then taken for a repeat of that run, and failed with `final_check` instead of `payment_run_outdated`. No file was written.

**Cause.** Figures end when files are read. A lost book's figures came after those files, so nothing compared them.

**Fix.** Taking in a lost book makes the same comparison, between its rows and the present ones.

**Test.** `a_lost_run_is_not_repeated_once_another_computers_files_show_it_as_paid`.

**Cost.** A lost run cannot be repeated if the other computer's files are lower or in doubt for one of its bills.
