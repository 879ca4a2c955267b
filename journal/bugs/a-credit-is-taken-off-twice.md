# A credit was taken off twice after its remedy

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** The open 800 of a bill of 1,000 was sent from the accounts, and offered 600.

**Cause.** A note whose file had gone counted on any row if the account had an e-invoice.

**Fix.** It counts only for what neither a ledger's row nor its own e-invoice has taken up.

**Tests.** `what_the_accounts_show_of_a_credited_einvoice_is_not_credited_again`.

**Cost.** Nothing.
