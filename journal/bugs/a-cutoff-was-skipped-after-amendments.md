# A cutoff was skipped after cutoffs were amended away and back

**How it showed.** Found by a review of the core, on real servers at `15c3f5e`. Cutoffs were taken out of the charter and put back, with no close between. Firms were shown the next one, but nothing closed at it.

**Cause.** Only a new reading of a clock gives the open run a cutoff. Every server's old reading still implied the right one, so none told the time.

**Fix.** An amendment that leaves the open run without a cutoff forgets the readings.

**Test.** `cutoffs_that_are_taken_away_and_put_back_give_the_open_run_one_at_once`.
