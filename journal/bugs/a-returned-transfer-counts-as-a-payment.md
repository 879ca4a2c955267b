# A returned transfer counted as a payment

**Found.** A model found it, by giving `check` made-up files after the shapes of public samples.

**How it showed.** A transfer to a supplier came back, and what that firm owed counted as paid.

**Cause.** Only `RvslInd` was read.

**Fix.** `RtrInf` and the codes `RRTN`, `UPDD` and `ARET` mark a return too.

**Test.** `a_payment_that_comes_back_pays_nothing`.

**Cost.** None.
