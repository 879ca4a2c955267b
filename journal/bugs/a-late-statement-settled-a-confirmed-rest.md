# A late statement settled a confirmed rest

**Found by** [the search of payers' lives](../checks/lives-of-firms.md#payers), in 5 of 368 lives, before any release had this rule.

**How it showed.** Half of an e-invoice over 97.00 was paid by hand. A person truly confirmed 48.50 as open, and the statement with that half came three days later. The bill then counted as paid, and no run by the day named it.

**Cause.** An entry settles a bill if it covers what is left. The confirmed amount was already net of this entry.

**Fix.** If a bill stands below its billed amount and has not gone through `pay`, a smaller entry settles it only if it was booked after the last word on it. Otherwise the bill waits for its open amount, and is named.

**Cost.** One more question where the rest was paid by hand, and a person has sent the folder again on that day or later, before the bill was due. The sheet keeps no separate day of a confirmation.

**Test.** `a_payment_that_a_confirmed_amount_may_show_already_does_not_settle_the_rest`.
