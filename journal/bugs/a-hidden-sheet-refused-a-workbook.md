# A hidden row in a hidden sheet refused a workbook

**Fixed.** Suspected by a review of the fix for [hidden rows](hidden-rows-were-sent.md), which caused it, and shown at `c01a30e`.

**How it showed.** A workbook was refused for hidden rows, and the firm could see none. They were in a hidden sheet, which is not read.

**Cause.** Every part of the file was searched for them, before it was known which sheets are shown.

**Fix.** Such a part is kept from the library that reads the workbook. The error comes only if a visible sheet then cannot be opened.

**The test** is `a_hidden_row_counts_only_in_a_sheet_that_is_read`.

A review gave the program six workbooks from another writer, with hidden rows in hidden, very hidden and visible sheets, in either order. Just those with one in a visible sheet were refused.
