# The rest of a half-paid bill was not named

**Found by** a model's [search of payers' lives](../checks/lives-of-firms.md#payers), in 11 lives of 2,000. Nothing was paid twice, but a run by the day said nothing of the rest.

| How it showed | Seeds |
|---|---|
| A list has 500.00 of 1,000.00 left. The entry of the paid half is added, and is of the list's own day. A credit note did the same. | 20014, 20410 and seven more |
| One computer's run pays half. The servers are restored without its book, and the other computer sends a list with the rest. | 10641, 20405 |

**Cause.** One mistake: a payment was weighed against a list's amount, which may be net of that very payment. In the second case only a doubt stood against that, and it was raised when a list was read, which was before the lost book's mark came. The final check made the same comparison.

**Fix.** Evidence settles only an e-invoice, so a bill that a list has as open is named until a later list speaks. A run covers a bill only if it left no rest when it was made. The final check demands both.

**Not chosen.** An entry of the list's own day could make its bill wait as partly settled. That would put a question to every firm that sends both on one day, where a line in the run's report does.

**Tests.** `a_payment_or_a_note_that_a_list_may_show_already_does_not_settle_the_rest`, `after_a_restore_the_rest_of_a_lost_runs_part_payment_is_named`, and `a_due_bill_in_no_place_is_refused` for the check.

**Cost.** A bill that was paid without the program, and whose entry is newer than the last list, is named as `paid_before` until the next list.

## After a new key

The next 2,000 lives had one more, at seed 200932. Half of an e-invoice was paid, its rest confirmed, and the run with that rest cancelled. A new key believes no cancellation, and reads the statement anew. The old half then settled the confirmed rest, since the guard against that was off for bills that went through `pay`. That exception is deleted. The test is `after_a_new_key_an_old_half_does_not_settle_the_rest_of_a_cancelled_run`.
