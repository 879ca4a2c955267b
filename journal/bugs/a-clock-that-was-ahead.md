# A clock that was ahead voided pay days and due dates

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** An export was sent with the clock 31 days ahead. A pay day for tomorrow then did nothing, and a bill that was due tomorrow was set off too.

**Cause.** Rows are dated by the firm's clock, so all looked overdue.

**Fix.** Each sending asks the servers for the time, beside its account. If its own clock is over a day ahead of four of the first five, it goes by theirs, and dates its exports back if any lies ahead. That needs a charter of version 3.
Under an earlier one, rows that are dated ahead wait for files from the next sending by a right clock. A time in the account would keep five servers from agreeing on it.

**Tests.** `a_clock_that_was_ahead_voids_no_later_pay_day` and `a_bill_that_is_due_tomorrow_drops_out_whatever_the_clock_says`.

**Cost.** One more small request to each server, in the same round trip. It is the same for every book. A computer whose clock is days behind holds back newer rows.
Two liars [could at first hide a wrong clock](two-liars-hid-a-wrong-clock.md).
