# A setoff that a silent list had booked was taken off twice

**Found by** a model's [search of payers' lives](../checks/lives-of-firms.md#payers), at seeds 18 and 11117. Both need a list that does not say what is booked.

| How it showed | Cause |
|---|---|
| Of 200.00, 30.00 are set off and 80.00 paid. A person truly confirms 90.00. The ledger then books the setoff, and lists 90.00. A run paid 60.00, and named no rest. | The confirmation said that the row agrees with all setoffs so far, and that outlived the amount which it was about. |
| Of two setoffs the ledger books the first. Both were taken off. | A fall counted as a possible booking only if it was deep enough for all setoffs. That the two were equal played no part. |

**Fix.** Such a list ends that agreement when it changes the amount, so the bill waits. A figure needs a word on what is booked once the list has fallen by as much as the first unbooked setoff, unless a person has confirmed the bill since that list.

**A wrong guess.** We first meant to leave offers alone, since too little is safe there. But a setoff on the lowered offer leaves a remainder with which the false reading adds up, and nothing could tell afterwards.

**Why the final check missed it.** It only asked that nothing is too much, and took what a list shows from the rules. It now refuses a new run's transfer that is short under another reading of a silent list.

**Tests.** `a_setoff_that_is_booked_after_a_confirmation_is_taken_off_once`, `a_list_that_may_show_the_first_of_two_setoffs_needs_a_word_on_that`, and `a_setoff_that_may_be_taken_off_twice_is_refused` for the check.

**Cost.** Such a firm gives `--booked-through` to a run, or confirms again, where its list has moved on. A list that says what is booked pays nothing.
