# A paid row was passed over if it gave another id of the same firm

**Fixed.** Found by a review of the fix for [a paid row of an unknown contact](a-paid-row-of-an-unknown-contact.md), on real servers at `a3ab573`.

**How it showed.** Bill 41 was an e-invoice with the supplier's VAT id. An export had it at 0.00 under the same name, with the supplier's tax number or its other VAT id. Sent beside the e-invoice or with `--add`, that row brought no warning, and 1,000.00 of the paid bill was set off.

**Cause.** A row with an id counted only for that id, though a firm has several.

**Fix.** It also counts for an invoice with its name, side and number, unless its own file has that invoice as open. If both the id and the name differ, nothing connects the two, and the row is [taken for another firm's](a-row-under-another-id-is-another-firms.md).

**The test** is `a_paid_row_counts_under_another_id_of_the_same_name`.

A review attacked the fix on real servers with `--add`, `watch`, a corrected id, numbers that agree by chance and a supplier that takes another's name: it held, at its recorded cost that the other's bill is left out once the buyer's own accounts show the impostor's as paid under that name and number.
