# Two equal instalments were counted once

**How it showed.** Found by a review of the clients, on real servers at `15c3f5e`. A ledger listed an invoice of 1,000.00 as two rows of 500.00 with two due dates. The second was dropped as a repetition, and the statement said that nothing remained while 500.00 did.

**Cause.** Rows of one number were compared by amount and date of issue only, and each only with the first.

**Fix.** Two due dates in one file are a conflict, as two amounts are, wherever the first row of that number stands. The firm is told, and must list the invoice once. Rows that are alike in every column that is read still count once, with a note.

**Test.** `two_equal_instalments_are_not_taken_for_one`.
