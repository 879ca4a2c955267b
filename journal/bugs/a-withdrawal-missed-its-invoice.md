# A withdrawal missed an invoice that came later

**Found by** models that tested the pages and the commands on seven real servers.

**How it showed.** A withdrawal from a page waited in the queue while another computer's book lacked its bill. Or it gave the id on the invoice, which a contact redirects. The bill came, and was set off.

**Cause.** The first was dropped as naming no listed invoice. The second was kept under an id that no file is read as.

**Fix.** A queued one is taken on trust. Commands follow contacts, unless such an invoice is listed under the id that is given.

**Test.** `a_queued_withdrawal_of_chosen_invoices_holds_although_another_book_lacks_them` and `a_withdrawal_holds_under_an_id_that_a_contact_redirects`.

**Cost.** None.
