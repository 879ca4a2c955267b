# A rescheduled run used an older book than the one that was saved by its cutoff

**Fixed.** Found by a review of the operator's tools, on real servers at `640f95c`.

**How it showed.** A close was late, with two servers down and one clock slow. A firm paid a bill and saved a book without it, which was for the next run. The operators then gave the open run a later cutoff.
That run was dated after the withdrawal, used the firm's older book, and set the paid bill off.

**Cause.** The calendar forgot that books had come too late, and those books kept their later run. Amending the cutoffs away did the same.

**Fix.** A cutoff that a book has missed stays. A rescheduling is then refused, and an amendment leaves it. The operators close the run by hand, which keeps its date.
We did not move those books into the open run, since their receipts name the next one.

On real servers the rescheduling of that case is now refused, and the run closes under its first cutoff. It still uses the older book, rightly, since the withdrawal came after that.

**The test** is `a_run_keeps_a_cutoff_that_a_book_has_missed`.
