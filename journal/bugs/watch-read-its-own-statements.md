# `watch` read its own statements

**How it showed.** Found by a model, testing 63808975. `watch DIR --statements DIR/to-book` worked until the first setoff. Then it took its statements for damaged exports, held everything back and sent no later export.

**Cause.** Folders are read with all below them, and only our camt.053 is known as ours.

**Fix.** `watch` refuses that at its start. Passing over those files was the first idea. But a new file also changes its folder's time, which can cause a sending, and a sending that follows only setoffs shows them to the servers.

**Test.** `telling::watch_writes_no_statements_where_it_would_read_them`.

**Cost.** Such a `watch` that has had no setoff yet stops at the upgrade, until it is given another folder.
