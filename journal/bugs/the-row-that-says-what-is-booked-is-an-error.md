# The row that says what is booked was an error without an amount

**Found.** A model found it, by following the manual.

**How it showed.** `Gridlock run 7` with an empty amount stopped the sending.

**Cause.** The table's reader demanded an amount and a side before the review saw the number.

**Fix.** That row needs only its number, and is never a heading.

**Test.** `the_row_that_says_what_is_booked_needs_no_other_cell`.

**Cost.** None.
