# Stock Tryton books two drafts of a statement, and may take the wrong one of two parties (open)

**Found by** a model's test of the connectors at `aeb6ae80`, on real servers.

**How it showed.** If rules are applied to two copies before either is validated, both are booked. And if two parties have one VAT id, a setoff goes to the one that had the last, on no invoice.

**Cause.** Tryton checks no reference, and its rules remember only validated lines. A rule whose `party` fits several takes the last that it took.

**Fix.** None yet. The connector has neither fault. A rule that names only the invoice would mend the second, but Tryton seeks it among all partners' numbers and references, so a paid invoice's setoff could go to another firm. That is worse.
What is left to try is a small Tryton module that makes references unique and seeks an invoice among all parties with an id.

**Test.** `test_so_are_two_copies_that_are_imported_before_either_is_validated` and `test_an_imported_setoff_finds_the_second_party_with_one_vat_id`, both expected to fail, in `bin/gridlock-firm/tests/ledgers`.
