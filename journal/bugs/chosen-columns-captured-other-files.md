# Columns that were chosen for one file took over another

**Fixed.** Found by a review of the clients, on real servers at `640f95c`.

**How it showed.** A firm had chosen `Open` as the amount of its bills, and later `Amount` for its sales. Its bills have that column too, and were from then on read by it, without a word. A paid bill was sent whole, and set off.
Likewise a file with the guide's own header lost its due dates. [An earlier fix](chosen-columns-captured-our-format.md) covered only one header.

**Cause.** The newest choice that fitted a file won.

**Fix.** A choice on the page, or with `columns --for FILE`, holds for files with that very header and for no others. Of the other layouts that fit, built in or chosen, the one wins that reads everything that the rest would. If there is none, the file is an error until somebody chooses.

**The test** is `columns_that_were_chosen_for_another_file_hide_no_open_amount_and_no_due_date`.
