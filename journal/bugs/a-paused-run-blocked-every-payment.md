# A paused run blocked every payment

**Found by** a model, testing 63808975.

**How it showed.** While a run was paused, `pay` waited and every payment run failed, even for bills that the run could not have.

**Cause.** All wait for any closed run, or servers would see from the waiting which bills it has.

**Fix.** Once three runs have closed and none was published for three days, nobody waits. Servers know both facts, and see one book whatever the bills are. Only the bills that those runs may have get no figure.

**Tests.** `a_run_that_is_paused_for_days_blocks_only_the_bills_that_it_may_have`.

**Cost.** Payments still wait for the first three days.

**What remains.** The paused run has the books of its own day. So it can set off a direct debit that was collected meanwhile. Operators can abandon it, and servers do not do so by themselves. That needs a new rule of the log. `a_run_that_is_paused_for_days_sets_off_no_bill_that_has_fallen_due` is expected to fail.
