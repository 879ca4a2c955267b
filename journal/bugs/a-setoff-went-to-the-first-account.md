# GnuCash booked a paid bill's setoff to the chart's first payable account

**Found by** a model's test of the connectors at `aeb6ae80`, on real servers.

**How it showed.** The 300 went to a placeholder above the account of the bill.

**Cause.** A setoff without an open invoice took the first account and the first partner that fitted.

**Fix.** A setoff carries the id that its invoice was sent with, and goes to that invoice's account and partner. Failing that it goes where the partner's latest invoice is, or to the only account that can take it. Otherwise a person is asked.

**Test.** `test_a_setoff_on_a_paid_invoice_goes_to_its_own_partner_and_account`, in `bin/gridlock-firm/tests/ledgers`.
