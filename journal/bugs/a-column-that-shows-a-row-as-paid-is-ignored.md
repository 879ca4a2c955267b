# A column that showed a row as paid was ignored

**Found.** A model found it, by giving `check` made-up files after the shapes of public samples. One that tested the page found the sheets.

**How it showed.** Rows were sent with `Paid` = `Yes`, `Cancelled` = `true`, a clearing date, a paid amount, `Payment Status` = `Paid` beside `Status` = `Posted`, or on a sheet called `Paid`.

**Cause.** One column was read as the status, and what was not understood said nothing.

**Fix.** `table/marks.rs` looks at every unchosen column, heading and sheet's name. A known status is obeyed. Anything else that may end a debt is asked about once, unless the row shows that its amount is already net.

**Test.** `a_row_that_a_column_may_show_as_paid_waits_for_one_answer`, `every_column_of_statuses_is_obeyed`, `rows_under_a_heading_or_on_a_sheet_called_paid_are_asked_about` and `an_ordinary_column_raises_no_question`.

**Cost.** Such an export is not sent until the firm has answered, also under `watch`. A partly paid row is left out whole.
