# One server could use a refused abandonment on a later run

**How it showed.** `charter abandon --run 13`, mistyped for 12, was signed, sent to all seven and refused. Any server could keep it, and void run 13 when that began. An early close of a run that was not yet open could be kept in the same way,
and so could a forged rescheduling or refresh that named a later state.

**The cause.** These requests name their run or their place in a series, and the command signed whatever number it was given.

**The fix.** The command signs only once three servers, and so an honest one, say that the run or the place has been reached. Such a request either works now or never.
The formats are unchanged, so software that signs without the command must make the same check.

**Test.** `an_abandoned_run_says_so_and_the_next_clears_its_books`, in `bin/gridlock/tests/cooperative/abandoning.rs`.
