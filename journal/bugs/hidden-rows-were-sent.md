# Rows that a workbook's filter hides were sent

**Fixed.** Found by a review of the clients, on real servers at `640f95c`.

**How it showed.** A firm had filtered its paid bills out of a sheet. They were sent without a finding, and set off.

**Cause.** Hidden sheets were skipped, but nothing looked at hidden rows.

**Fix.** A workbook that has a value in a hidden row of a visible sheet is an error, which asks to show or delete those rows. They may as well be a folded group of open invoices, so the program does not guess.

**The test** is `a_row_that_a_filter_hides_is_not_sent`.
