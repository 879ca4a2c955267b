# A setoff was booked on another customer's invoice

**Found by** a model's test of the connectors at `aeb6ae80`, on real servers.

**How it showed.** After a restore, or in a new year, Tryton gave a number out again. A setoff of 300 with the mill was posted on an invoice to a hotel.

**Cause.** An item with the row's `ledger_id` was rejected only if both partner and number differed. A Tryton sale's id is its number.

**Fix.** An item must be of the row's partner, after the firm's contacts and the national variants of an id are applied. One whose id was changed counts if its name, number and date are the same. The variants now stand in Python too, and a test holds them to the program's.
Every booking also checks, before it commits, that each partner's balance has fallen by just its setoffs.

**Cost.** A booking reads the open lines three more times.

**Test.** `test_another_customers_invoice_with_the_same_number_is_left_alone`, `test_a_booking_that_moves_a_balance_wrongly_changes_nothing` and `test_ids_are_spelt_as_the_program_spells_them`, in `bin/gridlock-firm/tests/ledgers`.
