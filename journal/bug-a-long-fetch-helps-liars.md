# A stand-by's long fetch helps two liars

**This is open.** `nor_from_stand_bys_that_fetch_it_for_minutes` is expected to fail.

Two liars can abort just when the honest stand-bys lack a large checkpoint. The largest has 750 MB, which needs 200 Mbit/s to arrive in 30 s, and a liar may serve a file at 4 MB/s.

| A fetch takes | What it costs |
|---|---|
| Up to 30 s | The selection waits for it. Twenty such waits are 10 minutes, which [the model](../docs/failing-servers.md#how-many-minutes) leaves out. |
| 120, 190 or 300 s | The honest five are charged for being absent. On the real rules, the liars may then take 1.08, 1.38 or 1.71 times the timetable for the rest of the night. |

| Option, not built | Verdict |
|---|---|
| Wait longer before an absence is charged | A dead server would cost that wait too. |
| Fetch pieces from all holders at once, and ask the quickest again for those that lag | It would take the rate out of the liars' hands. This is the one to build. |
| Let the time that a looser pace grants pay off charges for absence | The honest five would be tried again. The count of 20 committees would need a new argument. |
