# One bad sector stopped a server at every start

**How it showed.** We made one file of a store fail every read with `EIO`. The server stopped with "the disk failed" whenever it was started, although the guide says to just start a server whose disk is damaged.
In a table of books, it would stop at each compaction. On a file system with checksums, every flipped bit shows in this way.

**The cause.** Every `EIO` was taken for a failing disk, so that a fault that passes costs no store.

**The fix.** After an `EIO` the server reads both its stores through. If just one file of a store cannot be read, [however often it tries](a-flaky-disk-passed-for-a-bad-sector.md), and a second pass finds the same after the disk has taken a synced write, that store is damaged, and is rebuilt from the peers.
In any other case the server stops as before. So it does if two files of a store are bad: we take that for a disk that its operator must replace.

**The tests.** `a_store_with_a_bad_sector_is_rebuilt` on real processes, and those in `process/bad_sector.rs`. None has a real bad sector: the file is a link to one that always gives `EIO`.
