# A number that came back with another date lost the old setoff

**How it showed.** Found by a review of the clients. Of 1,000.00, 300.00 was set off and not booked, and the rest was paid. The next export had that number with a date a year later, and 500.00. Nobody was asked, and the statement showed 200.00 open.

**Cause.** Another date counted only if the old invoice had been missing from a book, set off in full or booked. Otherwise the new amount passed for a payment.

**Fix.** While a setoff is not booked, another date always holds the invoice back (`redated`), as the guide says. That is so for the same amount too, which a yearly bill may well have.

**Test.** `a_number_that_was_partly_set_off_is_held_back_under_another_date`.
