# A restore was answered before it was told, or was never told

**Found by** a model, testing 63808975.

**How it showed.**

- A weekly `confirm --all` that was a folder's first command ended the wait of every invoice, and only then told of the restore. `pay` then gave 1,000.00 for a bill of which the lost run had set off 600.00.
- So did `withdraw --undo`, as a second model found after the first fix.
- A firm whose first book came after the backup was told nothing in a new folder, and a bill that it had paid was set off.
- A firm that knew an amendment which the restore had lost counted as many as the servers, and went on without a word.
- `statement --month` showed nothing as missing in the month of a lost run.
- A firm kept its list of members, and so never learnt of one that got the place of a lost one. That list is now fetched anew.

**Cause.** `confirm` fetched, and confirmed what waited by then. An account without a book passed for that of a firm which had joined since. Accounts only count amendments. The month did not look at gaps.

**Fix.** No confirmation and no undo enters the queue while that news is unread, and those that are in it when the news comes are dropped. Under a restored charter, a first book waits as any other does, for invoices up to the day of the restore.
Beside each question for its account, a firm compares its last four amendments with the servers'. A month names each gap that may touch it.

**Tests.** In `scenes/restorations.rs`: `nothing_answers_for_a_restore_before_the_firm_has_been_told_of_it`, `nor_does_a_confirmation_that_was_left_in_the_queue`, `a_firm_whose_first_book_was_lost_is_told_in_a_new_folder_too`, `a_firm_that_knows_an_amendment_which_a_restore_has_lost_…` and `a_month_says_that_it_may_lack_a_lost_run`.

**Cost.** Servers cannot tell a firm that is new from one that is enrolled again, so every later newcomer is told of the restore too, and confirms its older and undated invoices once.
Under an amended charter each account comes with one more request, at the same time and whatever the book holds. A digest in the account would have needed a new version, which no cooperative has at the moment of its restore.
