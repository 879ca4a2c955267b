# A figure exceeded its bill

**Found by** a model, testing 63808975.

**How it showed.** An older proposal paid 1,000.00 on a bill that the newest export had at 400.00. A slip on the page gave ten times a bill.

**Cause.** A given amount was bounded only by the last setoff.

**Fix.** It is compared with what the files leave. Above that there is no figure (`above_files`), since either may be the wrong one.

**Tests.** `no_figure_is_above_what_the_files_leave`.

**Cost.** A bill that was raised must be sent again first.
