# Files that were not taken hid their credits and payments

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** Under `watch`, a credit row beside a bad row was ignored, and so was a credit note beside an old export. Their bills were set off.

**Cause.** Only some rejections read what the files close, and none read their exports.

**Fix.** Every rejection does. An export that is newer than the sheet gives its credits, and rows that it shows lower wait.

**Tests.** `an_export_with_a_bad_row_still_shows_its_credits_and_payments`, `a_credit_note_counts_beside_an_export_that_is_refused`.

**Cost.** A rejected command now saves a book, which counts against the run's limit.
