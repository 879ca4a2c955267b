# A row under another id was taken for another firm's

Named by the model that wrote [the fix for other ids](a-paid-row-under-another-id.md), and shown by a review of that fix on real servers at `b12d14e`, which also found the last two cases.

**How it shows.** Bill 41, of 1,000.00, has the supplier's VAT id, and the supplier still offers all of it. The buyer's accounts have a row for 41 under another id of that supplier. All 1,000.00 are set off if that row:

1. is paid, and has another name too;
2. has the same name, and 400.00 still open; or
3. has the same name, and is a payment in the very file that has the bill as open.

**Cause.** Nothing tells the program which ids are one firm's. It goes by the name only for a paid row, a credit or a payment in another file.

**Fix.** In the first case a second supplier's paid bill 41 gives the very same files. So the open invoice [waits for an answer](../reading-files/asking-once.md), unless that paid row was once open itself. A paid row often has no amount to compare, so this costs a question whenever two suppliers' numbers agree in an export that has paid rows.
The other two are mended: one name and number under two ids is an error until the firm says which firm the other id is ([evidence in a file](../reading-files/evidence-in-a-file.md)).

**The tests** are `each_doubt_holds_back_one_invoice_on_every_computer_until_it_is_answered_once`, `a_partly_paid_row_counts_under_another_id_of_the_same_name` and `one_name_and_number_under_two_ids_wait_until_the_firm_says_whether_they_are_one_firm`.
