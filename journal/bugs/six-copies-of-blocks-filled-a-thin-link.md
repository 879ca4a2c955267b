# A restarted server filled its thin link with six copies of the same blocks

**Found** by a model that checked histories of aeb6ae80 under faults.

**How it showed.** A server missed 4.5 MB of the log, and came back on 10 Mbit/s. After 90 s it had received over 110 MB, and had not caught up.

**Cause.** It asked one more peer every 400 ms, and gave each a fixed 5 s. The six answers shared the link, and all timed out.

**Fix.** The limit [grows](../log/deadlines.md). And when the blocks of more than a round of views are wanted, each peer has that extra time to itself before the next is asked (`BlockStore::fetch`).
With the first change alone that server caught up after 54 and 63 MB, and with both after 24 and 35 MB.

**Cost.** After a slow spell, a liar that is asked first can hold up a server that is catching up for that extra time. Single blocks are hedged as before.

**Test.** `a_link_that_has_proved_thin_is_not_filled_with_copies_of_the_same_blocks`, in the simulator. A first version measured only the first answer, which the growing limit already gets through.
