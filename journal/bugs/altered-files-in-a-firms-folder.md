# Altered and damaged files in a firm's folder

**How it showed.** `verify` passed a ruined attestation and another firm's receipts. One damaged statement blocked every sending, and `recover` did not fetch it again. `renew-charter` took an older charter.
A firm whose charter had been edited was told that its key was wrong.

**Cause.** Attestations were read only for a notice, receipts were not compared with the firm, and a file counted as fetched if its name was there.

**Fix.** `verify` checks attestations, whose the receipts and books are, and a saved list against its book. `send` and `recover` fetch a damaged statement or book again while the servers keep it; one that they no longer keep is named,
and has to be removed by hand. `firm.json` names the cooperative, and an older charter is refused. If the charter was edited before `init`, the servers' refusal now names both possible causes.

Nothing signs the contacts, the columns, the padding, the names in the list or a list that is not saved, so `verify` cannot tell an edit of those from the firm's own.

**Tests.** `verification_finds_altered_attestations_and_lists_and_another_firms_receipts`, `a_damaged_statement_or_book_is_fetched_again` and `a_firm_takes_neither_an_older_charter_nor_another`.
