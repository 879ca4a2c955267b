# Under `watch`, one bad file stopped the others

**Found by** a model that read the commands while it mended them.

**How it showed.** A dangling link in a watched folder, or a missing file, kept a credit note beside it from counting. An error in the export of receivables left a bill on offer that the export of payables no longer had.

**Cause.** The first error ended the reading, and one faulty export discarded all exports.

**Fix.** A round reads what it can, and sends what that closes, lowers or lacks. A file that keeps changing is left out in the same way. Nothing is added until all can be read.

**Tests.** `rounds::a_file_that_cannot_be_opened_…`, `rounds::a_faulty_export_…`, `rounds::an_export_that_was_away_…` in `bin/gridlock-firm/tests/scenes`.

**Cost.** One book more for each such change. While an export is missing, its invoices sit out if another export speaks for the same side.
