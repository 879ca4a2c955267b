# Confirming a list that was never sent confirms a debt that was merged into it

Found by a review of [the fix for merged debts](a-confirmed-amount-hid-a-merged-debt.md), on real servers at `66e42cc`.

**How it shows.** Invoice 41 is set off in full, and invoice 42 in part. Before booking that, both firms cancel 41 and add its 1,000.00 to 42. Their `send FILE` reaches no server. Later each runs a bare `send --as-stated`.
Nothing is held back, and the 1,000.00 are set off twice. With the file and `--as-stated` in one command, 42 is held back.

**Cause.** That fix looks for debts that may be billed anew only where files are listed. `Session::confirm_list` goes by the marks of the last sending, and one that reached no server made none.

**Fix.** It now fetches, and looks for them too, before it takes the confirmation.

**The test** is `confirming_a_list_that_was_never_sent_does_not_say_that_its_debt_is_new`.

[A later fix](a-confirmation-outlived-the-cutoff.md) has taken the place of this one. The test stays.
