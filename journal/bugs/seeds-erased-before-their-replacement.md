# A power cut could lose a file of seeds that was being replaced

**How it showed.** Found by a review of [the fix for seeds that were left behind](a-failed-read-left-seeds-behind.md), which brought it, and shown on a model of a disk. If a file of a run's seeds could not be read, it was overwritten
before its replacement got its name. A power cut between the two left zeros and a draft, which the next start erases. One server fetches the seeds again. They were lost only if that befell all five holders of a seed at once.

**The cause.** The order of the two steps. The other order would let a crash leave the old blocks unerased, with no name to find them by.

**The fix.** The two files exchange their names in one step. The old one is then a draft, and is erased at once or at the next start. On a file system that cannot exchange names, the order is as before.

A review of this fix found a gap, on the same model. After a kill just after the exchange, the next start erased the draft before it synced the names, so a power cut in that moment still lost both. A start now syncs first.

A second review showed on real servers that a directory under such a file's name became a draft too, which no start could erase, so that every start failed. It now stays where it is, and the write fails.
If the sync after the exchange fails, [the old copy is kept until one succeeds](a-repeated-write-of-seeds-did-not-sync.md#two-more-cases).

**The tests.** `no_power_cut_loses_a_copy_that_is_being_replaced` tries a cut before each sync, and `nor_does_one_in_the_start_after_a_kill_just_after_the_exchange` does so in that start. `a_copy_that_could_not_be_read_is_overwritten_before_it_is_replaced` still shows that the old copy is overwritten. `a_directory_under_the_name_of_seeds_blocks_no_start` is the second review's.
