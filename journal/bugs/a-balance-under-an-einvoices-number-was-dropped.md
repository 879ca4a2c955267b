# A ledger's balance under the number of a former e-invoice was dropped

**Found by** a model that tested the firm's commands on seven real servers, with a control for each find.

**How it showed.** 300.00 of e-invoice 41 was set off, and it was credited and issued anew as 42. Both firms followed the remedy and sent their accounts, with 41 at -300.00. In all 1,300.00 was set off on 1,000.00.

**Cause.** Any negative row under an e-invoice's number was taken for its payment.

**Fix.** Once its file has gone, the row lowers the account if the ledger has had that number, a note credits it, or its setoffs explain the amount.

**Test.** `a_balance_under_the_number_of_a_former_einvoice_lowers_its_account`.

**Cost.** An export that lists such a payment without its bill holds back other bills.
