# A choice of columns was passed over without a word

**Fixed.** Found by a review of the fix for [captured files](chosen-columns-captured-other-files.md), on real servers at `cb91d9b`.

**How it showed.** `Amount` was chosen for a file by mistake. `columns --amount Open` then said "Remembered, for every file that has these columns", and was not used. Or `Open` was rightly chosen for a file, which then gained a column, and was read by a general choice of `Amount`. Either way a paid bill was set off.

**Cause.** A choice for the file's very header always won, and one for any other header did not count at all. Both came with that fix.

**Fix.** The firm is asked if a later general choice, or one for another header, fits too and reads other columns.

**The test** is `no_choice_of_columns_is_passed_over_without_a_word`.
