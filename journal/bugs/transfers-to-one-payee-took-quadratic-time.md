# Transfers to one payee took quadratic time

**How it showed.** Found by the model that wrote the record, by reading. Each transfer of a proposal that pays no bill of the book was compared with every earlier one to its payee.

**Fix.** A payee's earlier transfers are indexed by text, number and amount. Nested sets of numbers are found through each set's rarest number, so a customer's number that is in every text costs nothing. Sets that are made up only of frequent numbers are still compared with all that share their rarest.

**Test.** `other_transfers::tests::ten_runs_of_transfers_to_one_payee_…`.

**Cost.** If several earlier transfers are alike, the question may name another's day than the last. A day with an equal amount both with and without a number gives no rhythm.
