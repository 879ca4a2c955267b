# One flipped bit brought an old value of the log's store back

**How it showed.** A key was written twice, and a bit flipped in the first write's sequence number in the journal. The store opened without a word, and gave the first value. In the log's store that could be
an old vote log, or an old counter of a peer, among records that are otherwise current.

**The cause.** fjall's checksum of a batch leaves out its sequence number, and the highest number wins.

**The fix.** The log's store is damaged, and is rebuilt from the peers, unless the numbers rise through each journal. That misses a first number that is too low and a last that is too high, where the write is ordered wrongly
only against those of other journals. What that can do to the vote log is left to rollback protection, as with an old disk. A store of books needs no check, since a key has only one value and all are compared with the log at a start.

**The test.** `a_wrong_sequence_number_never_brings_an_old_value_back`.
