# A refused sending showed servers that a firm had a setoff

**Found by** a model, in [the review of the safety changes](../checks/review-of-the-safety-changes.md).

**How it showed.** `send` without `--booked-through` fetched and then saved no book, but only if there had been a setoff.

**Cause.** A rejected change ended the sending.

**Fix.** A book is saved after a rejection too, with what the files close. The command lingers and works out where the firm stands before it hangs up, as after a success.

**Tests.** `options::servers_get_a_book_whether_…` in `bin/gridlock-firm/tests/scenes`. It compares the books, and no times.

**Cost.** A rejection uses one of the run's books. A person who then sends again still shows that by the time, as [the threat model](../../docs/threat-model.md) says.
