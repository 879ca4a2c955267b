# The log's store did not notice that an older journal was lost

**How it showed.** Found by a review of [the fix for a lost journal](a-lost-journal.md), and shown in a unit test. We removed the older of two journals, whose writes were in no table yet. The store opened without those writes, and with the later ones.

**The cause.** fjall removes a journal once all of it is in the tables, so a missing one looked like any that had served its time.

**The fix.** Each batch names the one before it. Where that is in no journal, the tables of both keyspaces must reach it, which is fjall's own rule for removing a journal. Otherwise the store is damaged, and is rebuilt from the peers.
Each batch also writes one item that is never removed to each keyspace, since a compaction that drops a removal would lower the tables' highest number.
In 40 starts between which fjall itself began 27 journals and removed 26, none was taken for lost.

**A race in that fix.** Found by a review of it, and shown in its own test, which failed once in 36 runs on a disk in memory. As it opens, fjall begins to flush the journals that are left, and the tables then reach past the gap. So the check now opens the store once without fjall's workers.

The stores of books may lack any write, and are checked against the log instead. A loss that no later write follows looks like [an old disk](../log/amnesia.md).

**The tests.** `no_flush_of_a_later_journal_hides_that_one_is_gone`, `a_journal_may_be_gone_only_if_all_of_it_is_in_the_tables` and `a_flushed_journal_that_ended_with_a_removal_is_not_missed`.
