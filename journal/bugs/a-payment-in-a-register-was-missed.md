# A GnuCash payment that was entered in a register was missed

**Found by** a model's test of the connectors at `aeb6ae80`, on real servers.

**How it showed.** It was a lead from reading, and our test showed it: the paid bill was set off.

**Cause.** Such a payment is in no lot, and has no partner.

**Fix.** The invoices with its amount, or whose partner's name is in its text, are left out with a warning that names the remedy. One with neither is still missed.

**Test.** `test_a_payment_that_was_entered_in_a_register_keeps_its_bill_out`, in `bin/gridlock-firm/tests/ledgers`.
