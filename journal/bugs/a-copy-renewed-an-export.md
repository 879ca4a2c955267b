# A copy of an export, or an earlier one beside a newer, kept a paid bill on offer

**Found by** a model, in its review of the firm's rules.

**How it showed.** A bill was paid after Monday's export. A copy of that export, or the export itself beside Tuesday's, kept it on offer, and each copy for 30 days more.

**Cause.** An export was known by its contents and time together, and two that share no invoice were taken for two ledgers.

**Fix.** The sheet keeps a hash of the contents of the last 32 exports. One that is known renews nothing, and where that keeps an invoice out the firm is [asked](../reading-files/asking-once.md). It is also asked about the older exports of a side when a further one comes.

**Tests.** `a_copy_of_an_undated_export_renews_nothing`, `two_ledgers_are_asked_about_once_and_not_if_they_are_exported_together` and `a_ledger_that_never_changes_is_asked_about_once_a_month`.

**Cost.** A firm whose export stays the same to the byte answers once a month, and one that adds a ledger answers once.
