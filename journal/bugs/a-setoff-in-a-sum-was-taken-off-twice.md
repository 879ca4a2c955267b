# A booked setoff within a sum was taken off again

**Found by** a model, testing 63808975.

**How it showed.** A second computer knew of run 1 only within a sum of erased statements. `pay --open 700 --booked-through 1` gave 400.00.

**Cause.** A sum counted at its last run.

**Fix.** If what is booked ends inside a sum that has the bill, there is no figure (`missing_statement`).

**Tests.** `a_booked_setoff_within_a_sum_is_not_taken_off_again`.

**Cost.** The firm gives its amount as booked through the sum's last run.
