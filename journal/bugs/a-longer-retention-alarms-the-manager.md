# A longer retention alarmed the manager

**Found by** a model, in the check of the operators' tools.

**How it showed.** After `statement_retention_runs` was raised, the report's headline missed the audits of runs that had been duly erased. A new auditor was not told of an earlier run's that was really missing.

**Cause.** It went by today's limit and today's auditor alone.

**Fix.** It asks `Charter::oldest_retained`, and whether the run had any auditor, as servers do.

**Test.** `a_longer_retention_makes_no_erased_audit_missing`.

**Cost.** None.
