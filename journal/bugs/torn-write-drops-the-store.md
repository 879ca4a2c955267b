# A torn write made a server drop all its books

**How it showed.** All seven lost power while they synced one more book. One page of that write was lost, and its end was kept. Each set its whole store aside, and all waited for each other for ever.

**The cause.** fjall drops a last batch that lacks its end, but refuses the journal if the batch has its end and a wrong checksum. It also erred the other way: at a batch that it could not parse, it cut the journal off
without a word, with all the synced batches behind.

**The fix.** `store/journal.rs` checks the journals before fjall reads them. A bad batch that is the last of the newest journal is dropped, with a warning. Any other was synced, so it is damage:
a store of books leaves out that batch alone and fetches what it lacks, and the log's store is set aside untouched and rebuilt. To find a batch behind a bad one, each begins with 16 random bytes of the store's own.
fjall's markers would not do, since a firm could put them into its book and make a tear look like damage.

Damage to the very last synced batch looks like a tear. The server is then one write behind, as with an old disk, which [rollback protection](../../docs/service.md#starting) and the check of the books notice.

**The tests.** `a_last_write_that_lost_any_of_its_pages_costs_only_itself` and `a_bad_write_never_silently_takes_later_ones_with_it`.
