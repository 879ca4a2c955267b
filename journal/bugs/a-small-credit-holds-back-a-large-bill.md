# A small credit held back a large bill

**Found by.** A model, following the manual on real servers at `aeb6ae80`.

**How it showed.** A credit of 10 kept out a bill of 5,000, where one of 100 would do.

**Cause.** The cover was chosen by dates alone.

**Fix.** Among those with the latest last day, the smallest that covers a credit is taken. After a setoff it is still the newest, which may be the reissue.

**Tests.** `a_small_credit_holds_back_a_small_bill`.

**Cost.** Nothing.
