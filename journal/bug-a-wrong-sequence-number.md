# One flipped bit brought an old value of the log's store back

**How it showed.** A key was written twice, and a bit flipped in the first write's sequence number in the journal. The store opened without a word, and gave the first value. In the log's store that could be
an old vote log, or an old counter of a peer, among records that are otherwise current.

**The cause.** fjall's checksum of a batch leaves out its sequence number, and the highest number wins.

**The fix.** The log's store is damaged, and is rebuilt from the peers, unless the numbers rise through each journal. A store of books needs no check, since a key has only one value and all are compared with the log at a start.

**The test.** `a_wrong_sequence_number_never_brings_an_old_value_back`.

**Still open.** The check misses a journal's first number if it is too low, and its last if it is too high, since such a write is out of order only against those of other journals and of the tables. With the first, fjall takes the write
for one that is in the tables already, and skips it. What that can do to the vote log is left to rollback protection, as with an old disk. `a_wrong_first_sequence_number_of_a_journal_never_brings_an_old_value_back` is expected to fail.

We have not tried a fix yet. Each batch could carry fjall's counter from just before it, under the checksum, as a bound below which its number is damage. And the numbers could be made to rise from one journal to the next.
