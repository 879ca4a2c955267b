# A reissued e-invoice was set off in full after a month

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** 300 of 41, over 1,000, were set off. It was credited and reissued as 42. 32 days after its files had gone, 42 was set off for 1,000.

**Cause.** Only the mark of 41 carried the 300, and marks ended after 30 days whatever their line.

**Fix.** A mark or credit note that lowers its account lingers until that is made good. The message names a remedy that works for e-invoices: send what is open from the accounts. [The design](../offers/what-lingers.md) has the options.

**Tests.** `a_reissue_stays_out_until_the_accounts_say_what_is_open_on_it`, `half_a_year_of_einvoices`.

**Cost.** A firm without a ledger sets nothing off on the reissue. Unless a bank statement shows it taken off, one of that supplier's invoices stays out until all are paid, or until an undo.
