# Tryton could not book a setoff on an account without parties

**Found by** a model, testing 63808975 on seven real servers.

**How it showed.** A bill on an account without *Party Required*, which is the default for a new one, was set off. That run could never be booked, and so no later one could.

**Cause.** Tryton allows no party on such lines. The check that each partner's balance has fallen saw only lines with one.

**Fix.** A line without a party is its invoice's party's. What exceeds the invoice goes to that party's usual account. A payment there that is on no invoice may be for any, so it holds back the account's invoices, and the connector says so. Before, those stayed on offer.

Leaving such invoices out would have been shorter, but would not have booked the runs that are published already.

**Test.** `test_a_setoff_is_booked_on_an_account_without_parties` and `test_a_payment_without_a_party_keeps_the_bills_on_its_account_out`.

**Cost.** Two more queries at each reading.
