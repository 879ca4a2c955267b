# A backup was not what it said

**Found by** models, testing and reviewing 63808975.

| How it showed | Cause | Fix |
|---|---|---|
| A server that was down at a publication, and caught up by a snapshot, backed up the run before. It then signed the newest run away. | Only an applied entry made a restore point. | After a snapshot, a server fetches the point that three peers have. `backup` asks which run is published, and fails while it has an earlier one. |
| A key that was replaced *before* the backup worked again after the restore, and suspensions were lifted. | A point was the state at the last publication, whenever it was copied. | Each change of a key or a suspension makes a new point of the same run. |
| After a prompt backup, no firm could give notice of its run. | It copied whatever roots were there. | It waits for five servers' roots, and fails without them. |
| One wrong bit in the backup's charter stopped all later backups. | That changed its id. | A folder is another cooperative's only if its point verifies under that charter. |
| A backup that met a server's restart failed, or kept the server down. | It tried the socket once, and then took the lock. | It waits while that process lives. A failed `accept` no longer ends the server's side, and both sides have timeouts. |
| With four disks lost, `status` advised founding a new cooperative. | That text was older than backups. | It names the restore. |

We first meant to back up the operators' signed enrolments and to replay them. But those lapse with their run, and a server that takes a snapshot never sees them. A point needs no new format, and five sign it as before.
Points of one run are ordered by the keys that have been replaced, and then by the firms that are suspended. The state counts no suspensions, so between two backups that differ only by a lifted one, the firm stays suspended.

**Tests.** `a_backup_has_the_newest_run_and_keys_although_a_snapshot_has_skipped_them`, and `a_server_that_has_no_socket_yet_is_waited_for`.

**Cost.** The state stands still while it is encoded, now also at each such change: 2 to 4 s with 400,000 firms. Until five servers have this release, those points get no five signatures, so an upgraded server gives no backup from such a change to the next night.
`backup` waits up to 5 s for servers that do not answer. Peers have two more queries, which earlier releases leave unanswered.
