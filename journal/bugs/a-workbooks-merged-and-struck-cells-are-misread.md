# A workbook's merged, struck and flat rows were sent as open

**Found.** A model that tested the page found it, through whole nights.

**How it showed.** A status, currency or due date that was merged over two rows counted only for the first. A row that was struck through, or had no height, was sent.

**Cause.** Only values, number formats and the attribute `hidden` were read.

**Fix.** A merged value is copied into each row that has its own number and amount. A struck row is asked about once. A row below two points is hidden.

**Test.** `a_merged_cell_counts_for_each_of_its_rows` and `a_row_that_is_struck_through_or_has_no_height_is_not_sent`.

**Cost.** A workbook with merged cells is read once more.
