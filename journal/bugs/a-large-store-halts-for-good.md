# A large store of books halted its writes for good

This came with the fix for [power cuts after a flush](power-cut-after-a-flush.md), and was found in its review.

**How it showed.** A store with tables of 1/256 of the real size was written to slowly. Its levels grew further and further beyond their sizes, and at what stands for 226 GB a write never returned.
By calculation a full-size server keeps about 140 GB, and writes as much again every month. All seven servers store the same books, so all would have come to that at about the
same time, while they said `serving`.

**The cause.** fjall takes two steps of compaction after each flush, and no others. That was enough while its tables held only keys. With the books in them there are more levels, and each needs steps of its own.
At 30 tables in the first level fjall halts writes until a step has taken them. If the two that are left go to other levels, no flush follows, and so no step. It also waits for ever if a compaction or a flush fails meanwhile.

**The fix.** A thread of ours compacts for as long as any level is too full, and fjall's own steps do nothing (`store/compaction.rs`). Writes wait for it before fjall would halt them, and fail if it does.
The thread sees why a compaction failed, so the store is no longer read through to find out.

**The tests.** `a_store_of_many_levels_goes_on_taking_writes` hangs if compaction is left to fjall. `a_write_that_waits_for_compaction_fails_when_that_does` and `compacted_tables_are_removed_without_waiting_for_a_flush` cover the rest.
