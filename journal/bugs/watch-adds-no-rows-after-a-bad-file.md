# `watch` never added an export's rows after a bad file

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** The bad file was removed, `watch` said that it had saved, and the new bill was in no run.

**Cause.** The export was recorded as read, without its new rows.

**Fix.** Those rows are kept without a slot, and get one when the export is next given.

**Tests.** `an_exports_new_rows_are_added_once_a_bad_file_has_gone`.

**Cost.** Nothing.
