# `clients` and `watch` took each other's work for their own

**Found by** a model that read the commands at `aeb6ae80`, and by another that mended them.

**How it showed.** After `clients --send`, a `watch` on that folder never told of the setoff. After `watch`, `clients` never wrote it to `to-book`. And once `watch` had sent any files, `clients --send` emptied the book for an inbox that had never been used.

**Cause.** They shared one mark of progress, and did not note where the files had been.

**Fix.** Each has its own mark, and the paths are noted.

**Tests.** `standing::clients_and_watch_each_…`, `standing::an_unused_inbox_…` in `bin/gridlock-firm/tests/scenes`.

**Cost.** None. A folder of `aeb6ae80` has no paths until its next round of `watch`.
