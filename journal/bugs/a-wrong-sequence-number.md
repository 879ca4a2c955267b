# One flipped bit brought an old value of the log's store back

**How it showed.** A key was written twice, and a bit flipped in the first write's sequence number in the journal. The store opened without a word, and gave the first value. In the log's store that could be
an old vote log, or an old counter of a peer, among records that are otherwise current.

**The cause.** fjall's checksum of a batch leaves out its sequence number, and the highest number wins.

**The fix.** The log's store is damaged, and is rebuilt from the peers, unless the numbers rise through all its journals. Our first fix looked at each journal alone. It missed a journal's last number if that was too high,
and its first if it was too low: fjall then takes the write for one that is in the tables already, and skips it. So each batch now also carries fjall's counter from just before it, under the checksum, and a number below that is damage.

A wrong number that passes both checks keeps its batch's place among all others, and so does no harm. That includes the very last, if it is too high.
A store of books needs no check, since a key has only one value and all are compared with the log at a start.

**The tests.** `a_wrong_sequence_number_never_brings_an_old_value_back`, the same for a journal's first and last number, and `the_newest_sequence_number_may_be_too_high`.
