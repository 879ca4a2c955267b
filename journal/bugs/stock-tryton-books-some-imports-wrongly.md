# Stock Tryton booked two drafts of a statement, and could take the wrong one of two parties

**Found by** a model's test of the connectors at `aeb6ae80`, on real servers.

**How it showed.** If rules are applied to two copies before either is validated, both are booked. And if two parties have one VAT id, a setoff goes to the one that had the last, on no invoice.

**Cause.** Tryton checks no reference, and its rules remember only validated lines. A rule whose `party` fits several takes the last that it took.

**Fix.** The Python package has a Tryton module, which takes the place of the manual's second rule. It refuses a run that another statement or the connector has booked, and takes the party whose invoice a line names. It names no hard dependency, since Tryton would not start beside it without the modules for statements.
A rule that names only the invoice would have mended the second fault, but Tryton seeks that among all partners' numbers and references, so a paid invoice's setoff could go to another firm.

**Cost.** A firm that imports statements must install the package and activate the module. With only the two earlier rules, both faults remain, as `test_known_bug_without_the_module_both_copies_are_booked` shows of the first.

**Test.** `test_so_are_two_copies_that_are_imported_before_either_is_validated`, `test_an_imported_setoff_finds_the_second_party_with_one_vat_id` and `test_a_run_that_the_connector_has_booked_cannot_be_imported`, in `bin/gridlock-firm/tests/ledgers`.
