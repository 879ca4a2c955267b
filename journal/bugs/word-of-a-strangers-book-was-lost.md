# Word of a stranger's book was lost

**Found by** a model that followed the manual on real servers at `aeb6ae80`, and by another that tested the client.

**How it showed.** `clients --send`, or a withdrawal of an unlisted number, replaced a book that somebody else had sent with the firm's key. No command then told of it. A kill after the saving did the same, and dropped changes were lost likewise.

**Cause.** The warning lived only in the memory of the sending.

**Fix.** It is written to `news/` in the folder before the book sets out. Every command shows it. Only `watch`, or a sending that succeeds, removes it, and only after printing it.

**Tests.** `standing::clients_tells_of_a_strangers_book_…`, `standing::a_strangers_book_is_…` in `bin/gridlock-firm/tests/scenes`.

**Cost.** One synced file for each such event. A firm may be told twice.
