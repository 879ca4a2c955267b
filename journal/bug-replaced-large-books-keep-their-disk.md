# Replaced large books keep their disk

**Open.** Found by a model that tested the store of aeb6ae80.

**How it shows.** 28 firms replace books of 31 MB with small ones. The store of large books then holds none, and takes 866 MB until further large books are written. Nothing is lost.

**Cause.** Compaction goes by the sizes of levels, and the removal of 256 KiB takes 20 bytes.

**Not tried yet.** A full compaction, whenever the tables are far larger than the books, would free it. But that needs room for a second copy of all books, just when the disk may be full, and writes wait for it. It should go by ranges of keys.

**Test.** `removed_large_books_give_their_disk_back` is expected to fail.
