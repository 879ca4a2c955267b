# A credit note with an unknown party was passed over

**How it showed.** Found by a review of the clients, on real servers at `15c3f5e`. An invoice of 1,000.00 was set off. A credit note named it and gave the buyer by name only, which the standard allows, and a new invoice of 900.00 followed.
Both firms showed all three files to their programs. Neither held anything back, and 1,900.00 was set off on a debt of 900.00.

**Cause.** A credit note was remembered only if both its parties were known. It was then reported as a credit, which is no error, before the unknown party was.

**Fix.** Such a credit note or correction is an error, and the firm is asked for the id. Since a book can be sent despite errors, it also counts as being between this firm and whichever other party can be told, by its id or by the name on an invoice in the same files.

**Test.** `a_credit_note_with_an_unknown_party_is_an_error_and_still_cancels_what_it_names`.
