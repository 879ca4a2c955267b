# A proposal's accounts were neither checked nor kept

**How it showed.** Found by a model that tested the record of payments, and so in 63808975 too. A proposal paid a supplier at its true IBAN, and then one forged e-invoice was paid to another, unasked. And a proposal paid a member at an IBAN that contradicted both its e-invoices and an earlier run.

**Cause.** Only a file of our own told the record its accounts, or asked it.

**Fix.** A proposal's account for each bill is recorded. Its IBANs pass the same rule as those of e-invoices, or a forgery that a ledger has imported would become a trusted account. The whole proposal stops, before anything is taken out: a transfer that is left out of a run cannot be added by repeating that run with `--new-account`. That option takes a list, since the page and Python give one text.

**Tests.** `record::the_account_that_a_proposal_has_paid_…` and `record::a_proposal_pays_no_account_that_…`.

**Cost.** One `--new-account` when a member's IBAN changes in the ledger, and for each member on a computer that lacks part of the record. The record grows by an account for each bill. An account that is no IBAN is recorded, but not checked. Non-members' accounts are neither.
