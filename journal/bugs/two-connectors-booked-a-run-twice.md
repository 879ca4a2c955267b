# Two Tryton connectors at once booked a run twice

**Found by** a model's test of the connectors at `aeb6ae80`, on real servers.

**How it showed.** Two calls started together, and Tryton then had two posted moves of run 1. The firm owed 400 where the truth was 700.

**Cause.** The connector locked the table of moves and then looked for the run. SQLite ignores that lock, and takes its own only at the first write.

**Fix.** It writes its move first, looks for another of that run afterwards, and rolls back if there is one. A lock on the firm's folder would not cover two computers, and is then not needed.

**Test.** `test_a_call_that_another_overtakes_books_nothing`, in `bin/gridlock-firm/tests/ledgers`.
