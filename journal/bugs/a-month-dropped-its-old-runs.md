# A month dropped its old runs

**Found by** two models, testing 63808975.

**How it showed.** 36 nights after a booked setoff of 600.00, `statement --month` showed 0.00 and nothing as missing.

**Cause.** It took its runs from a list that was made for booking, and has only recent or unbooked ones.

**Fix.** The filter is gone: each statement of the month that has a setoff counts.

**Test.** `a_month_keeps_its_booked_runs_however_old_they_are`.
