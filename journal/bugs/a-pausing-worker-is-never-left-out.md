# A worker that kept pausing was never left out

**Found** by a model, in a test of runs under faults.

**How it showed.** A worker paused for 2 s in every 3. Each pause stalled all five members, to the end of the night, and nobody was named.

**Cause.** Only the watchdog added silences up, and it hears only servers. The line to a worker compared each single silence with the grace.

**Fix.** Both use `silences.rs`. A worker's second such pause ends the attempt, and counts against it.

**Test.** `a_worker_that_keeps_pausing_is_blamed`.

**Cost.** A worker whose host starves it for over a second at a time now costs up to two attempts, and then sits out.
