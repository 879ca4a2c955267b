# One flipped bit stopped a server at every start

**How it showed.** A bit flipped in a stored book. Once a compaction reached it, the server stopped within a second of each start, 90 times in a row, and blamed the disk. A flipped top bit in a sequence number of the journal,
which has no checksum, made the store's thread panic at the first write after every start.

**The cause.** After a failed compaction fjall only says that it is poisoned, which we took for a failing disk. Nothing caught the panic. And the log's store was set aside only for damage that showed as it was opened.

**The fix.** We [compact on a thread of our own](a-large-store-halts-for-good.md), and a store is called damaged if that meets damage. So is one that panics there or in a write. Either store is then set aside and rebuilt from the peers, whenever the damage shows.

A bad block of a table costs only its books until a compaction meets it. Then it costs the store, since fjall cannot compact past it. For a bad write in the journal, see [torn writes](torn-write-drops-the-store.md).

**The tests.** `a_wrong_bit_in_a_table_costs_its_value_and_is_damage_once_a_compaction_meets_it`, `a_sequence_number_that_makes_fjall_panic_is_damage` and `a_log_whose_damage_shows_only_after_the_start_is_rebuilt`.
