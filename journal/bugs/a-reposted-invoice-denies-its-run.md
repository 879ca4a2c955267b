# A reposted invoice denied its run

**Found by.** A model, testing the connector with GnuCash at `aeb6ae80`.

**How it showed.** An invoice was posted again, so that its booked setoff stood beside it. Two false refunds were shown.

**Cause.** An invoice at its old amount denied the run, whatever credits its account had.

**Fix.** It does so only if the ledger's credits do not cover the setoff. It still offers no more than its remainder.

**Tests.** `an_invoice_whose_setoff_is_booked_beside_it_denies_no_run`.

**Cost.** An unrelated credit can hide a false "booked".
