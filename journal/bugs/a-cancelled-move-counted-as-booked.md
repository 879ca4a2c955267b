# A run whose move was cancelled in Tryton still counted as booked

**Found by** a model's test of the connectors at `aeb6ae80`, on real servers.

**How it showed.** It was a lead from reading, and our test showed it: the invoices were open in full again, and the run was never booked.

**Cause.** The cancelling move has the same description.

**Fix.** Neither counts. Tryton then refused the new payments, since it counts cancelled ones against the invoice, so those are taken off it.

**Test.** `test_a_cancelled_move_does_not_count_as_booked`, in `bin/gridlock-firm/tests/ledgers`.
