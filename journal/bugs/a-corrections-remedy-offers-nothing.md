# The remedy for a correction offered nothing

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** A correction and its row from the accounts came together. It offered 0, and was not named.

**Cause.** Its new mark did not know that the ledger had the number.

**Fix.** It does.

**Tests.** `what_the_accounts_show_of_a_correction_is_offered_at_once`.

**Cost.** Nothing.
