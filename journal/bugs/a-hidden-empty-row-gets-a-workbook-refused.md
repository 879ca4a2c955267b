# A hidden empty row got a workbook refused

**Found.** A model found it, in a review of the design.

**How it showed.** A workbook was refused for hidden rows if its last row was hidden and empty, and it had a drop-down list.

**Cause.** The row's flag outlived it, and met the list's formula.

**Fix.** The flag ends with its row.

**Test.** `a_hidden_row_without_cells_hides_nothing_after_it`.

**Cost.** None.
