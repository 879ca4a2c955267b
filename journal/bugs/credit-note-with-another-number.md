# A credit note with a tax number, or a name that two firms have, was passed over

**How it showed.** Found by reading [the fix for unknown parties](credit-note-with-an-unknown-party.md), by a review of the firm's program. A credit note gives a party's tax number where its invoices have the VAT id. Or it gives only a name, and two firms in the files have that name.
The invoice that it credits was still sent, and one that replaces it was not held back, so the debt could be set off twice.

**Cause.** Any id was taken for a firm of its own, and a name stood for only the last firm that had it.

**Fix.** An id that no invoice in the files and no contact has also stands for each firm with that name, and so does a name alone. If there is none, and the id has no country letters although the firm's own has, the firm is asked for it. Such an id may also be the firm's own.
A credit note under another VAT id, with no invoice of that name in the same files, was [still taken for another firm's](a-credit-note-under-another-vat-id.md).

**Tests.** `a_credit_note_that_gives_a_party_by_its_tax_number_is_not_passed_over` and `a_credit_note_that_gives_only_a_name_counts_for_each_firm_of_that_name`.
