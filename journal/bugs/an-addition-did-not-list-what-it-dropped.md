# An addition did not list what it withdrew

**Fixed.** Suspected by a review of the fixes for the clients, and shown on real servers at `c01a30e`.

**How it showed.** `send --add` with a paid row or a credit note withdrew that invoice, and said "0 dropped". The book was right.

**Cause.** The comparison with the last book dates from when an addition could drop nothing.

**Fix.** It lists those that the addition withdraws.

**The test** is `an_addition_lists_what_it_withdraws_as_dropped`.

A review added a new bill, a paid one whose number an invoice shares, and a credit note twice, on real servers. Each listed just what it withdrew.
