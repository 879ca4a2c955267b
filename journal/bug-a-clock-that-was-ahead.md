# A clock that was ahead voided pay days and due dates

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** An export was sent with the clock 31 days ahead. A pay day for tomorrow then did nothing, and a bill that was due tomorrow was set off too.

**Cause.** Rows are dated by the firm's clock, so all looked overdue.

**Fix.** In part. At the next sending by a right clock, rows that are dated ahead wait for files. **Still open:** until then that book stands. No account carries the servers' time.

**Tests.** `a_clock_that_was_ahead_voids_no_later_pay_day`.

**Cost.** A computer whose clock is days behind holds back newer rows. `a_bill_that_is_due_tomorrow_drops_out_whatever_the_clock_says` is expected to fail.
