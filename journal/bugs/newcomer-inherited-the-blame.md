# A new operator inherited the suspicions against the one that it replaced

**How it showed.** Forty nights after a liar had been replaced, `gridlock status` still said that its seat was one of the liars.

**The cause.** Failed checks are kept by seat and for ever, and a replacement did not touch them.

**The fix.** A replacement drops every set of suspects that holds the seat, and starts the list of committees of the run in progress afresh (`RunState::replace_operator`). Evidence against a second liar goes too, as far as the former operator could explain it.

**Test.** `a_new_operator_is_not_suspected_of_what_the_last_one_did`, in `crates/rules/src/state/tests.rs`.
