# A long expiry hung all seven servers

**How it showed.** Five operators amended `book_expiry_runs` to 4294967295, meaning "never". All seven servers spun with the state's lock held, and did so again after each restart.

**The cause.** `Firm::missed_by` walked through every run for which each book would stand, and only then picked those that were missed. It runs at each attestation, and for all firms at each close.

**The fix.** It intersects the two ranges first. We read every use of the other limits for the same mistake, and no other loop or table grows with one. Two smaller faults turned up:
`max_kept_megabytes` could be zero, and the largest `statement_retention_runs` overflowed in the client where a `usize` has 32 bits, as in the browser.

**The test.** `the_largest_periods_and_counts_that_a_charter_may_have_do_not_stop_the_log`, in `crates/rules/src/state/tests.rs`. The overflow has no test.
