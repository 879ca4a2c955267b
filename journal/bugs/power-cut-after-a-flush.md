# A power cut after a flush lost every book

**How it showed.** Seven servers saved a book of 69 MB, and lost power on disks that keep only what POSIX promises. Each then found its store unrecoverable, and set all its books aside.
The log's store was open to the same. We did not see it on ext4.

**The cause.** After 64 MiB fjall moves long values into a new file. It syncs that file but not its folder, and then commits a list that names it and removes the journal.

**The fix.** We no longer use fjall's separation of keys from values. Its ordinary tables are synced with their folder.

| Option | |
|---|---|
| Sync the folder ourselves | The flush runs on fjall's thread, and offers no hook before the list is committed. That only narrows the gap. |
| Patch the library | One line, and a copy of it to maintain |
| Plain values in one keyspace | Listing keys would read every book, and a compaction would hold several books of 159 MB in memory. |
| **Keys in one keyspace, and values of over 1 KiB in pieces in another** | Chosen (`store/values.rs`). One batch writes both. |

`replaced_books_give_their_space_back` and `the_log_gives_its_space_back` pass within their old limits.

**The test.** `synced_writes_survive_power_cuts_after_flushes_and_compactions` cuts one store's power six times, each just after a flush or a compaction has ended. It failed at the first.
