# A number by chance, or a remainder, hid the bill that was paid

**Found.** A model found it, by giving `check` made-up files after the shapes of public samples. Remainders were a lead, which the test confirmed.

**How it showed.** 450.00 for "December 2026" closed invoice 2026, and left the one over 450.00. A payment of one remainder and another bill closed only the bill that it named.

**Cause.** A payment was explained by any named invoice with a larger amount, and setoffs were not known to the matching.

**Fix.** A year or a month explains nothing unless the amount fits. An invoice that fits better than a bare number, or fits what exceeds the remainders, is asked about. A remainder counts as an amount.

**Test.** `a_number_that_may_be_there_by_chance_accounts_for_no_payment` and `a_payment_is_compared_with_what_setoffs_have_left`.

**Cost.** The firm's sheet is read once more if there is a bank statement. Only setoffs that have been fetched are known.
