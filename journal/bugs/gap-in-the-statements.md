# With a gap in its statements, a firm booked a setoff twice or never

**How it showed.** Two liars mentioned only the last of three statements, while the honest servers were slow for two seconds. The client showed the first two as a sum of "erased" statements, and later the true ones as well:
70 was booked for setoffs of 60. If the book had changed there was no sum, and `watch`, which goes on from its last run, never told of the earlier one. A single honest server that is still copying did the same.
After `recover`, a sum with one side only said that it had "all the setoffs" of its run.

**Cause.** Whatever statements were in the folder were taken for all that exist. And a sum that is made from a later book's backup has only the invoices that are still in that book.

**Fix.** The folder notes the last published run on which five servers agreed when all that they kept had been fetched. Beyond it, the list of runs stops at the first gap and has no sums, so it grows only at its end.
A statement after a gap can still be read by its number. `watch` reports a problem while fewer than five agree.

The folder also notes when a book from elsewhere accounts for runs that were erased before it saw them. A sum that touches those runs, or whose sides differ, is marked incomplete in every form, and only such a statement may be unbalanced.
A sum from a backup now begins after the statements that are here, and has the true remainder of an invoice that was held back.

**Found by review.** Two liars could keep a statement that the others had erased, and hand it over after its sum had been booked: 90 was booked for 60. Without five servers, only runs after the last agreed one are now fetched.
And a statement beyond a gap made the invoices of earlier books pass as never set off, so that a credit note for one was taken for harmless. Those books now count as standing until the gap is closed.
In Python, `statements(after=2)` gave a recovered firm the sum of runs 1 to 5, which the guide's loop books whole, and passed over the firm's standing in silence. It now raises `partly_booked`, and warns.

**Tests.** `bin/gridlock-firm/python/test_statements.py`, outside CI. In `crates/client/tests/client`: the four `liars_who_…`, and the three `a_sum_…`.
