# A run took a payment or a setoff off as a credit

**Found by** a model, testing 63808975.

**How it showed.** A ledger had a run's own payment, or a setoff, on account. The next run took that off another bill, or off the same one again, and the rest was never paid. With thousands of credits a run took quadratic time.

**Cause.** A supplier's unallocated credits were one pool, and a run took them off whichever bills came first.

**Fix.** The pool is deleted. A credit is taken off only where a transfer or an e-invoice says from which bill. Beside any other, that supplier's bills are named as `unallocated_credit`.

**Tests.** `a_supplier_with_an_unallocated_credit_is_paid_once_that_is_allocated`.

**Cost.** One such credit keeps all its supplier's bills out of a run until it is allocated.
