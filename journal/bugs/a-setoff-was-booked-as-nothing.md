# GnuCash booked a setoff as 0.00

**Found by** a model's test of the connectors at `aeb6ae80`, on real servers.

**How it showed.** A vendor's currency was changed to francs while a bill in euros was open. The run counted as booked, and the bill stayed at 1,000. Two records of one partner in two currencies did the same.

**Cause.** GnuCash pays in the partner's currency, and nothing looked at the result.

**Fix.** The partner has the account's currency while the payment is made. The check of the balances refuses whatever else goes wrong.

**Test.** `test_a_partners_currency_does_not_matter`, in `bin/gridlock-firm/tests/ledgers`.
