# Paid rows and credits were missed under words that no list has

**Found by** a model, in the check of the fixes to the readers and connectors.

**How it showed.** A row with its amount under `Zahlbetrag`, a day under `Pay date`, or `Hyvitys` under `Laji` was sent as open.

**Cause.** A column was asked about only if [a list had its header](paid-bills-that-readers-still-miss.md).

**Fix.** `table/contents.rs` goes by what a column holds, among rows that the chosen columns leave open and alike. Its lists only excuse a column, so a word that they lack costs a question.

| Asked about | Unless |
|---|---|
| Over a quarter of the amount in some rows and nothing in others, or the amount in some and much less in others. The column may be the payment or the rest, so both sorts of row wait. | Three columns share out the amounts, or it is an age, a tax or a price for each piece |
| A past day, not before that of issue, in only some rows | Its header names another event, or a description |
| At most five short labels, which repeat and differ within one firm's rows, or of which one is such as `Open` | Its header names a description, a person or a place |

The first two are not asked where the amount's header says that it is open. After a "no debt" the column counts also on days when all its cells are alike.

A part payment is no longer asked about if the row's sums show it taken off, also with a discount or as price and tax, or if another row is paid down to nothing (`table/deducted.rs`). Past days under "date" are asked about if they are a week or more after those of issue.

**Test.** `column_contents.rs`, `a_paid_row_waits_under_any_header` and `a_word_of_an_unlisted_language_marks_a_credit`.

**Cost.** Up to five answers, once, for a harmless column of that form under an unlisted header, such as a clerk's name in Finnish.

**What contents cannot show.** A column in which all rows are alike, or all rows of each firm have one label, looks like a total or a town. A sentence in a note is still read only by its listed words.
A lone column of past days, and an unlisted word for a unit among headings that are towns, have the same form as ordinary files that other tests demand be read without a question. No rule can tell them apart, so their tests stay expected to fail.
