# One failed write stopped the log, and the server did not exit

**Found** by a model that tested aeb6ae80 against its libraries' documents.

**How it showed.** With two servers down, one synced write to a third's journal of votes failed. That server neither voted nor exited again, so no book was saved until it was restarted by hand.

**Cause.** After a failure of the consensus library, the server tried a write to another file, and if that worked it started the library again. But the runtime remembers a failed sync,
and refuses that file for as long as the process lives. The journal is dropped only once the others have finished its views, which four cannot.

**Fix.** The server exits with 1 once the library has kept failing for 10 s, whatever the cause (`log/simplex/mod.rs`). We first counted five failures, but a server with no open vote gets through those in a second, and a test of a passing fault failed.
We did not look for that one error, since the library does not say why it has failed, and others may be as lasting. A journal that is only old does not count, since no restart mends it.

**Cost.** About 11 s pass before the exit. A server whose journal is damaged in views that the others cannot finish now restarts until they can, where it used to wait.

**Test.** `a_server_whose_journal_keeps_failing_to_open_stops_so_that_it_is_restarted`, in the simulator. A second model read the fix, and accepted it.
