# A command was refused if the firm's other computer had just saved

**Found by.** A model, checking recorded histories of real servers at `aeb6ae80`.

**How it showed.** 56 of 23,040 commands failed with "that is not kept".

**Cause.** The book that the account named had been replaced before it was fetched.

**Fix.** Sendings, fetches and `recover` begin again for as long as the account has moved on.

**Tests.** `a_command_asks_again_if_the_other_computer_has_replaced_the_book`.

**Cost.** One more request after such a refusal.
