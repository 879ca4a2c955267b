# Replaced large books keep their disk

**Fixed.** Found by a model that tested the store of aeb6ae80.

**How it showed.** 28 firms replace books of 31 MB with small ones. The store of large books then holds none, and takes 866 MB until further large books are written. Nothing is lost.

**Cause.** Compaction goes by the sizes of levels, and the removal of 256 KiB takes 20 bytes.

**Fix.** Each store now and then adds up its values' lengths, in a hundredth of one thread's time. If its tables take over twice that and 256 MiB, it compacts them all. So it rewrites fewer bytes than it frees, also after a restart.
It does not begin unless the disk has room for a copy of what is kept.

**Options.** Going by ranges of keys would need less room. But fjall takes no strategy from outside, and its own merges a table of removals with all that it overlaps. Counting removals would miss those from before a restart.
fjall keeps the tables that its last compaction replaced until the next change, so the store makes an empty one. The test therefore counts files, and no longer fjall's own figure.

**What it costs.** At first no other compaction ran meanwhile, so that writes could wait. [That is mended](../saving/three-mismatches-with-our-libraries.md#giving-back-the-disk-could-stall-saves).

**Test.** `removed_large_books_give_their_disk_back`.

**A very large book in a rush** had once [got no receipt, and filled the disks](../measurements/saves-at-full-rate.md). We could not repeat that at the size that three cores allow. Among 400 firms a second, a book of 2.1 million slots was saved in 29 s, once.
All 37,987 others were saved within 2.6 s, and one server wrote 1.3 GB. It was not tried at 5,000 firms a second, so its cause is still unknown.
