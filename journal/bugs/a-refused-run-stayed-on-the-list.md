# A refused `--booked-through` stayed on the list

**How it showed.** Found by a review of the clients. `send --booked-through 2` was refused, since run 1 was the last. From then on `watch`, `withdraw` and `pay-day` failed with `not_published`, and a paid bill stayed in the run. Once run 2 was published, the refused word counted as true.

**Cause.** The list was written first, and only the sending compared its run with the last that was published.

**Fix.** The run is checked before anything is listed (`Firm::ensure_published`).

**Test.** `a_run_that_is_refused_as_not_published_does_not_stay_on_the_list`.
