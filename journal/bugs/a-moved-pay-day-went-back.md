# A pay day that was moved went back, between two computers

**Fixed.** Found by a review of the clients, on real servers at `c01a30e`.

**How it showed.** The office moved a bill's pay day forward. A laptop had recovered before and after that, and made an edit. The office then sent an export that lacked the bill, and later one that had it. It came back with the old day, and 1,000.00 was set off on the day on which it was paid.

**Cause.** `recover` remembers the pay days of the list that it replaces. So the laptop's book had the new day in the bill's row, and the old one among those of invoices that have left. Whoever took that book over or replaced it let the second win.

**Fix.** A remembered day is not taken from a book whose row speaks for that invoice.

**The test** is `a_pay_day_that_was_moved_does_not_come_back_from_another_computer`.

A review attacked the fix on real servers with a day that was forgotten or put off, a third computer and a second takeover, and it held.
