# A killed server's log was written late

**Found** by the full CI. `a_stopped_server_is_only_read_and_its_backup_is_checked_against_the_peers` failed once, since the file `log` in the stopped server's folder had changed during the backup.

**Cause.** The harness wrote it, and not the backup. A thread reaps each server and notes how it ended, and `kill` returned before that note on a busy machine.

**Fix.** `kill` waits for that thread. The test is unchanged. No other test shows the race, which needs a starved thread.
