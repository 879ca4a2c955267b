# An old book held back every new bill, and lost its suppliers' names

**Found by** a model, testing 63808975.

**How it showed.** After about 340 paid bills with 8 slots a side, each new bill waited for a payment that fitted nothing. After 320 the bank's file had VAT ids for names.

**Cause.** Bars of paid bills only grew, and a full backup gave up names and bank entries before them.

**Fix.** Paid bills are in [the record](../offers/the-record.md), which has only the room that is left. Then evidence goes that the files no longer have.

**Tests.** `record::a_firm_pays_fifty_bills_a_week_…` and `nor_do_two_computers_of_a_small_firm_wait`.

**Cost.** The backup has version 5, which 0.3.0 refuses.
