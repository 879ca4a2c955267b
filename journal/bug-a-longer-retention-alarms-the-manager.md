# A longer retention alarmed the manager

**Found by** a model, in the check of the operators' tools.

**How it showed.** After `statement_retention_runs` was raised, the report's headline missed the audits of runs that had been duly erased.

**Cause.** It went by today's limit alone.

**Fix.** It asks `Charter::oldest_retained`, as servers do.

**Test.** `a_longer_retention_makes_no_erased_audit_missing`.

**Cost.** None.
