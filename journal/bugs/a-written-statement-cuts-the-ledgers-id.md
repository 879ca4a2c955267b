# A written bank statement cut the ledger's id

**Found.** A model found it, by giving `check` made-up files after the shapes of public samples.

**How it showed.** With a number of 54 characters, `Ustrd` lost the end of the id that a ledger's rule reads.

**Cause.** The text was cut at its end, where the ids stand.

**Fix.** The description before them is cut.

**Test.** `a_long_number_does_not_cut_the_id_that_a_ledger_reads`.

**Cost.** None.
