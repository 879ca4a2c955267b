# A rehearsal was called settled without a bound

Found by a review of the solver, by reading.

**How it showed.** At `640f95c`, `rehearse --until-optimal` without `--audit` gave `fell_back` as `false` for nights that it had neither certified nor compared with a bound. *Settled* must mean [within 1% of a bound](settled-but-short.md).
The nights that we found so had lost at most 2.4e-5, but nothing in the run showed that. Real runs were not affected: only an auditor gets this bit, and an audited run finds the bound.

**The cause.** The report took every run of that mode for bounded. An uncertified one without an auditor has only the sum of all capacities.

**The fix.** Only a certified or an audited run counts as bounded. Any other gives `fell_back` as `true` or `null`, and no upper bound.

**The test** is `a_rehearsal_is_not_called_settled_without_a_bound_or_a_proof` in `bin/gridlock/tests/cooperative/commands.rs`.
