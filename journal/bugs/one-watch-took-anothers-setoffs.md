# One `watch` took another's setoffs

**How it showed.** Found by a model, testing 63808975. A Python loop never got a setoff if a `watch --notify` on the same folder had looked first. And an office never filed a statement if `to-book` was made beforehand and a `watch` had looked first.

**Cause.** One note, `told_through`, served every way of telling. An office without a note of its own fell back on it, for the sake of release aeb6ae80.

**Fix.** Each channel (statements, Python's outbox, the firm's command, and plain output) has a file with its last run. One that fails keeps nothing from the others. `told_through` is only read, so an office falls back on it only for what an earlier release has told.

A channel that is new in a folder could begin after all that any has told, or at the first run. The first loses a setoff if two watches start in the wrong order. The second sends a year of mail when `--notify` is added. So it passes over only what has been told and is booked.

**Tests.** `telling::each_way_of_telling_…`, `telling::statements_that_cannot_be_written_…` and `office::statements_are_filed_although_a_watch_has_looked_first`.

**Cost.** Up to four small files in the folder. Problems are still told once for the folder, by whichever `watch` looks first. Statements that an office of 63808975 has passed over stay unfiled: `statement --run` writes them.
