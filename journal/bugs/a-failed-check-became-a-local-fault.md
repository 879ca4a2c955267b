# A failed check could be reported as an honest server's own fault

**How it showed.** Found by a review of the servers, which saw a caught panic in `Program::compile` as a committee aborted in a run with two lanes. A backend that fails at each layer in turn shows it at once.
A thread that panics complains of a local fault. So if the abort was a check that failed in the background, an honest member named itself alone, and if its complaint came first, the log learnt of no lie.
Nothing could be opened: the backend is dead after any error, and a reduction has no right to open.

**The cause.** `Runs::reduce` evaluated both ends of its trees before it looked at either outcome. A failed evaluation has freed its gates, and the second one came upon them.

**The fix.** It returns the first error at once. We found no other place that evaluates after an error.

**The test.** `a_check_that_fails_in_any_layer_of_a_reduction_is_reported_as_such`.
