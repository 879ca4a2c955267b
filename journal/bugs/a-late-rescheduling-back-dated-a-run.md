# A rescheduling that was signed late back-dated a run

**How it showed.** Found by a review of the operator's tools, on real servers at `15c3f5e`. Operators proposed to move the open run to tonight's cutoff, and the fifth signed the next morning. Meanwhile two firms sent their first books, and one paid an invoice that had dropped out.
The run closed at once, was dated yesterday, and set off 60.00 of the paid invoice.

**Cause.** The log granted any of the charter's cutoffs, also one in the past.

**Fix.** The servers now tell the time anew when such a request is logged. It is granted once four are before its cutoff, and spent without effect once four are past it. A book that is completed while those readings are on their way can still be in the run, if the cutoff passes in those same moments.

**Tests.** `a_cutoff_that_has_passed_is_refused_whatever_three_clocks_say`, and `a_statement_bears_the_date_of_the_cutoff_that_five_operators_set`. That one had used a cutoff in the past to get an earlier date, and now waits for a midnight instead.
