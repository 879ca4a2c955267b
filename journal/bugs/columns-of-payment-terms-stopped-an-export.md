# Columns of payment terms stopped an export with a question

**Found.** A model found it, in a check of the fixes to the readers. It was never released.

**How it showed.** An export of open bills with `Zahlungsfrist`, `Mode de règlement`, `Credit days` or `VAT due` got the error `unknown_meaning`.

**Cause.** One part of a header, such as `Zahlung`, made its column one of payments or balances, whatever the rest said.

**Fix.** A header that as a whole names a way to pay, a time limit, a reference or the tax is an ordinary column (`is_of_the_terms`). Adding those parts to the headers that are passed over would have hidden `Date et mode de règlement`, and a cell that says "bezahlt". Both are still asked about.

**Test.** In `unchosen_columns.rs`: `a_column_that_says_only_how_to_pay_raises_no_question`, and `a_header_or_a_cell_that_says_more_than_how_to_pay_is_asked_about`.

**Cost.** A firm that marks paid rows only by filling such a column is not asked. Terms in words that are not listed may still raise one question.
