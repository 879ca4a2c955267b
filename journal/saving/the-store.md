# The store

A night brings 400,000 books of about 3 KB, in a rush, each to be synced before its server speaks for it.

| Option | Records a second, with group commit, in an earlier trial |
|---|---|
| SQLite | 25,000 |
| redb | 36,000 |
| **fjall** | 115,000 to 150,000 |
| One file a book | not measured; 400,000 syncs, and as many files for each night that is kept |

Any of the first three is fast enough for the rush, which needs 500 a second. The rebuild and the demo are what gain. The
plan was fjall for records and flat files of our own for blobs. fjall's separation of keys from values *is* flat files, with
checksums and garbage collection, so we wrote none. We later gave it up, since [a power cut can lose those files](../bugs/power-cut-after-a-flush.md).
The figures on this page are from before that.

- **One thread commits** whatever has queued up, with one sync. Within one of fjall's batches all changes are simultaneous,
  so a put and a later removal of one key must be merged first.
- **Two stores**, so that a vote never queues behind a 200 MB book.
- **After one failed write, all fail, and the server stops.** A sync that succeeds after one that failed proves nothing.
- **The store is not believed.** fjall can drop the tail of a damaged journal without a word. Every start reads and checks
  every book, and compares with the ledger. With 399,000 books a restart takes 9 s in all.
- **A store that cannot be opened is set aside, not erased**, until the server has caught up. If a bug made all seven see
  damage at once, erasing would turn an outage into a loss. For the same reason a full or forbidden disk must never pass
  for a damaged one.

We expected a few flipped bytes to cost a few books. With three flips in every file, fjall refused the whole store, and the
server fetched all 399,000 again in 44 s. That is fast enough not to write a salvage tool.

## Space

Replacing 100 MB of books on each of 30 nights, the directory grew for six nights and then stayed between 470 and 710 MB
(`replaced_books_give_their_space_back`). So it is bounded.

**The log** is bounded too. Written as for 400,000 firms, with a day of empty blocks and a rush for each of 12 nights, its store stayed between
0.9 and 1.2 GB from the second night on, of which about 0.2 GB was live (`the_log_gives_its_space_back`, which writes no votes or stamps). An idle real server's grew by 380 kB a minute,
which is fjall's journal until it turns over at 64 MB; the library's own journal stood at 144 kB. Beside the books that is little, so we left it.

## Erasure

fjall never overwrites, so the seeds of an erased book stayed in its files, in a small cooperative for months.

| Option | |
|---|---|
| Force a compaction after each run | Leaves the journal, which fjall turns over only at 64 MB, and rewrites gigabytes. |
| Seal each night's seeds under a key in a file of its own | One standing book keeps the whole night's seeds alive. And the test that searches disks for forbidden seeds would go blind. |
| **Keep the seeds in a flat file, one sector a book, and overwrite it** | Chosen (`custody/src/book_seed_file.rs`). It costs one more sync for each group of books. |

The two files need no joint commit. Seeds without a book are overwritten at the next start, and a book without seeds fails its check and is fetched again.
