# No bill could be withdrawn from a book that a cut quota had spared

**Found by.** A model, testing the operators' tools on seven real servers at `aeb6ae80`.

**How it showed.** A book of 29 invoices stood under a quota of 20. `withdraw` failed, and the bill was set off.

**Cause.** The same book less one bill was over the quota.

**Fix.** After that refusal the newer half of the invoices give up their slots until it fits, and the firm is told.

**Tests.** `a_bill_is_withdrawn_from_a_book_that_a_cut_quota_has_spared`.

**Cost.** Those invoices are in no run until the quota is raised and they are sent again.
