# Two faults of the simulator's tests failed a third of all draws

**How it showed.** A seed replays on one commit only, so every change to the servers draws each test's schedule afresh. At `07b5525` the suite failed in 4 of 13 draws.

**The causes.** Tests sent books as soon as five servers had applied the enrolment, and the test's client took a lagging server's `UnknownFirm` for final, which the real client does not.
And the test of replayed enrolments counted applied entries modulo 200, which gave none when exactly 200 were applied.

**The fix.** The set-up waits until every honest server knows the firms (`enrol_everywhere`), and the count is exact. No limit, timing, workload or seed changed.

**Tests.** Those of `testing/simulator` that begin with `start_with_books` or `log_limits::start`.
