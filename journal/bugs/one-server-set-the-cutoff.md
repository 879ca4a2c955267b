# One server set the cutoff that firms were shown

**How it showed.** Server 4 named a later cutoff, and `status` and the page showed it. A firm that believed it would withdraw a paid invoice too late.

**Cause.** The client sorted the answers by run and progress, and took the whole of the middle one. Between runs all are equal, and the sort is stable. With few answers, liars also decided the open run, the last published one and the run in progress.

**Fix.** Each part needs the word of three servers. The open run and its cutoff go together, and of several that three name the latest calendar counts. The published run and the progress are the third highest.
If no three agree, the firm is told so and is shown no cutoff. `status` also shows none for another run than the one that five servers call open.

**Test.** `two_liars_set_nothing_that_a_firm_is_shown` in `bin/gridlock-firm/src/cooperative_status.rs`.
