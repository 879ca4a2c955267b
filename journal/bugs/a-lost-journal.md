# A store that had lost its journal forgot later writes

**How it showed.** We removed the journals of a store that had tables. It opened without a word and acknowledged a write. At the next start it gave the older value.

**The cause.** If fjall finds no journal, it makes one and numbers its writes from zero again. At the next start it takes those for writes that are in the tables already, and skips them.

**The fix.** A store without a journal is damaged, and is rebuilt from the peers.

**The test.** `a_store_that_has_lost_its_journal_never_brings_an_old_value_back`.
