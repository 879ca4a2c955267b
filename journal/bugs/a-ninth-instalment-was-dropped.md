# A ninth instalment was dropped

Found by a model, testing 63808975.

**How it showed.** A run paid all of an invoice whose last four of twelve instalments were direct debits.

**Cause.** The helper that read names kept eight values, and was used for means and payees too.

**Fix.** It reads all. Only names, accounts and references are cut, in one place and after repeats are removed.

**Test.** `a_ninth_instalment_counts_as_the_first_does`.

**Cost.** None.
