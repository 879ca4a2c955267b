# A credit that only an unknown column marks is read as a debt

**How it shows.** A firm's export writes credits as positive amounts, and marks them by a code in a column of its own. The firm chooses its columns and leaves that one out. The credit is sent as a debt, without a question.

**The cause.** In the chosen columns the row is exactly that of an invoice, and nothing says what the other column means. To ask about every column that is not chosen would only move the mistake into the answer.

**What was tried.** [Signs, types and statuses are asked about](../reading-files/matching-and-importing.md#credit-notes), and the guide says to choose those columns. The row is set off only if the other firm sends the same number and amount as a debt too.

**The fix.** A model that read the known issues showed that the argument was too quick: only a column of few short codes can mark a kind of row. Such a column is now asked about once for each value, unless its header says that it is something else, such as a country or a tax code. Digits count only under a header that names a kind or nothing (`Feld7`). A cell that says `Credit note` counts in any such column.

**The cost** is up to four answers for a layout with such a column.

**The tests** are `a_credit_is_never_read_as_a_debt` and `a_column_of_codes_may_mark_credits`. A whole word of an unlisted language is [asked about since](marks-in-unlisted-words.md).
