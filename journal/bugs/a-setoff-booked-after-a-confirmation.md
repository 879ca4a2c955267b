# A setoff that is booked after a confirmation is taken off twice

**Open.** Found by [the search of payers' lives](../checks/lives-of-firms.md#payers), at seed 18.

**How it shows.** A bill of 200.00 has 30.00 set off. `watch` reads a list that does not say what is booked, in which a payment has brought it to 120.00. A person truly confirms 90.00. The ledger then books the setoff, and the list has 90.00. A run pays 60.00, and does not name the rest.

**Cause.** A confirmation says that the list agrees with all setoffs so far, so a later fall is no longer asked about as `may_be_booked`. It counts as a payment. For an offer that errs on the safe side, but for a payment it does not.

Seed 11117 pays too little without a confirmation: of two equal setoffs such a list books the first, and both are taken off. That is not traced, and has no test of its own.

**What a fix needs.** A row whose list falls again while one of its setoffs is not said to be booked must wait again. A list with a row that says what is booked does not have this fault.

**Test.** `a_setoff_that_is_booked_after_a_confirmation_is_taken_off_once`, which is expected to fail.
