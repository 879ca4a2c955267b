# A number that got another date during its run took over that setoff unasked

**How it showed.** Found by reading, by a review of the firm's program. Invoice 1 is in a run that is being cleared, and a new debt with that number and another date is sent. The run's setoff was then taken from the new debt for good, which was shown as less than is open.
After the run the firm would have been asked. Nothing was set off twice.

**Cause.** Dates were compared only for numbers that had a published setoff, and by then the new date was the last one known.

**Fix.** Such an invoice is held back until the run is published (`redated_in_run`), and is then asked about if there was a setoff. It cannot be confirmed sooner, since servers take a run's setoffs from the next book by number.

**Test.** `a_number_that_is_used_again_during_its_run_does_not_inherit_that_setoff_unasked`.
