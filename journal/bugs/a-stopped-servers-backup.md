# A stopped server's backup

**Found by** models: the first by reviewing 63808975, and the others by reading [the earlier fixes](a-backup-was-not-what-it-said.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| On a read-only disk, `backup` failed. On any other it mended journals, compacted, and opened the file of seeds. | It opened the folder as the server does. | fjall gets a scratch folder with copies of the journals and links to the tables, and no workers. The lock is shared, and root changes no owner that is right. | `a_store_is_read_from_its_tables_…`, `a_stopped_server_is_only_read_…` |
| A server that was down when a stolen key was replaced gave a backup with that key, and exited with 0. | Peers were asked only for their run. | They are asked for their restore point too. Three with another, of no earlier run, make it fail. | The second of those |
| With its peers down too, it gave an old run without a word. | No answer counted as agreement. | Unless five have that very point, it says that it could not check. It does not fail, since after a disaster there may be no other copy. | The same |
| A backup from a new disk erased the folder's roots for notices, and `restore` took that folder beside an intact one. | Roots were mirrored, and no hash names them. | They are only added, before the point, and erased by the state's retention. `restore` takes them from all backups of its point. | `a_server_without_roots_spoils_no_backup_and_no_restore` |
| After a restore, a surviving server backed up its point from before that, and exited with 0. | Nothing replaces that point until the next publication. | It is copied, and the command then fails and says why. | The first one below |

A full copy of the store would need as much disk again, and reading fjall's tables without fjall would repeat its recovery. A field in `status` would have told anybody when a key is replaced, so the command asks on the peers' port, with the server's key.

**Cost.** A few hundred MB of temporary files for a stopped server, by calculation. Up to 5 s more where peers are silent. Peers of 63808975 do not answer, so among them a backup is not called checked.

## Still open

The first two need a change to the replicated state or to the rules for restoring.

- Servers make no point between a restore and its first publication, which is just when keys are replaced again: `a_key_that_is_replaced_just_after_a_restore_is_backed_up`.
- The state counts no readmissions, so of two points of one run, that with more suspended firms wins: `points_of_one_run_are_ordered_as_they_came`.
- Servers take a few seconds to store a point at full size. By reading, a backup within those is of the point before, and its peers confirm that.
