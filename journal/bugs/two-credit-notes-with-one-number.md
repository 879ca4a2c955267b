# Two credit notes with one number freed an invoice

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** The supplier's note 17 cancelled bill 41, and the buyer's note 17 lowered 42. 41 was set off in full.

**Cause.** Credits were kept by their own number alone.

**Fix.** A note that names another invoice than the known one gets a key from both numbers. Nor does a ledger's row replace a note whose e-invoice is still given.

**Tests.** `two_credit_notes_with_one_number_both_count`, `a_ledgers_row_for_a_credit_note_frees_no_einvoice`.

**Cost.** A note that is sent again with another reference counts twice, until an undo.
