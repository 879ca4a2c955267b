# A Tryton partner with a national kind of VAT id never matched, and nobody was told

**Found by** a model's review of the design at `aeb6ae80`, which showed it on real servers.

**How it showed.** `DE811569869` as a "German VAT Number" was sent as `811569869`. Nothing was set off, and the connector exited with 0.

**Cause.** Tryton drops the country from such a code, and the connector dropped every finding that is no error.

**Fix.** A European VAT number comes first, and a national one gets its country. Warnings are problems. Partners that are no members and rows that cannot be cleared are notes, since every firm has some.

**Test.** `test_a_national_kind_of_vat_id_matches` and `test_warnings_are_passed_on`, in `bin/gridlock-firm/tests/ledgers`.
