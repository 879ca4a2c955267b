# Two added payments with one number counted as one

**Found by** a model, in the check of the firm's rules.

**How it showed.** Payments of 300 and 600, both numbered `Payment`, left 300 of 900 on offer.

**Cause.** An added credit corrected the one with its number.

**Fix.** It is a further credit, unless it has the amount of that one and its number has a digit. The same file counts once.

**Test.** `two_added_payments_with_one_number_both_count_and_each_only_once`.

**Cost.** Only a whole export corrects a credit's amount. Until then both amounts count, which can show a refund.
