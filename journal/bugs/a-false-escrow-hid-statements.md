# A thief's false escrow hid statements from the firm's new key

**Found by** a model that reviewed [what a thief of a key can do](thief-locked-a-firm-out.md).

**How it showed.** A thief sent a book with one bit of its escrow changed, and a run set it off and ended with a refresh. The firm's new key could never read that statement.

**Cause.** A refresh erased the book's 21 seeds, and kept only the 32 bytes from which its sender said that they derive. No server can check that.

**Fix.** From version 3 of the charter on, a refresh also keeps each book's own 21 seeds in escrow, as it does an audit's. A client asks for them once five servers have shown the header's escrow to be false.
Our first attempt held shares of all of them throughout the run, which would have taken 24 GB. Now the committee reads, seals and writes 22,000 books at a time. They have files of their own, which other nights do not read.

| Option | |
|---|---|
| Check each escrow in the circuit | Over 20 hashes on shares for each book, and we have no such circuit. |
| Keep all seeds only of each firm's last few books | A thief only has to go on sending. |
| Read all seeds before the run, as the rest of a refresh does | 6 to 8 GB beside the circuit's peak. |
| **Read them in batches while the committee sits** | The watchdog allows twice a member's own time for each read and write. |

**Why it is safe.** Another model reviewed this. We had held all that was sealed in memory, and it asked that each batch be written at once.
- *What is opened* is each book's seeds plus a mask, by the same blinded opening as an audit's seeds. The mask's seeds derive from the refresh's under a label of their own for each book, and those are dealt afresh in each attempt. Any two servers lack one.
- *At rest* nothing is added: whoever can open this could open an honest book's escrow, and derive the same seeds.
- *Who gets it.* Only the firm's current key, which got the same seeds from three servers before the refresh. The 15 seeds in an answer mask nothing else.
- *A hostile firm* cannot make members disagree, since each has checked its seeds against the header's commitments. The firm checks what it opens against those too.
- *Sizes and times* depend on the list of kept books alone. Each member's allowance comes from its own disk, so a liar cannot enlarge it.
- *Half upgraded.* Before version 3 a refresh sends and stores the same bytes as before, and old servers cannot pass that amendment. Older manifests are read as they are.

**Cost.** 707 bytes for each kept book. For 12 million, that is 8.5 GB on each disk, and twice that during a refresh. A batch takes about 120 MB of memory. At 1 Gbit/s it should add about ten minutes to it. All that is calculated, and no refresh of that size was run.

**What stays.** A book that was refreshed before version 3 has lost its seeds for good.

**Tests.** `a_new_key_reads_the_statement_of_a_thiefs_book_that_has_a_false_escrow` and `a_refresh_under_version_3_follows_one_that_dropped_the_books_own_seeds`.
