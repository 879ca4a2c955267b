# The floor of a save

10 January 2027. It follows [saves at full rate](../measurements/saves-at-full-rate.md).

**The aim.** With 30,000 firms in a minute and two servers failing at the peak, 99% are saved within 1 s and all within 3. Servers take 5,000 firms a second. A book that reached five servers before the cutoff is not shut out by their backlog.

**The method.** `testing/simulator/src/rush.rs` plays the real log, state and intake, with servers 20 ms apart, syncs of 1 to 6 ms, and firms 1 to 40 ms away. It counts no work, no TLS and no handshake, so its times are the protocol's alone. Each figure is of one seed.
On real machines the median was 0.60 s before these changes, where the simulator has 0.51 to 0.69.

## Where the time goes

A save takes two blocks: the attestations, and then the [sightings](../../docs/cutoffs.md) that date them. Each vote is synced and witnessed before it leaves, which with its way takes about 40 ms. A block is final after three such votes in a row.

| By calculation | ms |
|---|---|
| The firm's way, the book's sync, and the entry's way | 35 |
| Half a view, until a leader proposes | 60 |
| Two blocks, each made final in 125 | 250 |
| **The floor of this protocol** | **345** |
| Waiting to fill an entry | 50 |
| Sightings that miss the next block, and wait for the one after | 115 |

When two servers crash, each of their turns cost a timeout until they had been silent for 3 s. That was all of the slowest 1%.

**The processor.** A release build took a server 1.5 ms a save, at 200 firms a second on their own connections over loopback. By `perf`, the API's threads had 49%, accepting 8%, the log and receipts 32%, and the store 10%.
The kernel had 39% of all, and curves and key exchange 16%, which is the floor: 0.24 ms. No function of ours had 1%. So 5,000 firms a second need 5 to 7 of a server's 8 cores, and we changed nothing there.

## The changes

500 firms a second. The crash is of two leaders in a row, in each of the seven places. The counts are what a minute's rush would have too, of 30,000.

| | Median | 99th percentile | With the crash: saves over 1 s | The slowest |
|---|---|---|---|---|
| Before | 0.51 s | 0.74 s | 340 to 776 | 1.57 s |
| **Now** | 0.44 s | 0.67 s | **0 to 319** | 1.50 s |
| 5,000 a second, before | 0.59 s | 0.92 s | | |
| 5,000 a second, now | 0.45 s | 0.67 s | 1,788, in one place | 1.28 s |

So 99% are within 1 s in six places of seven, and **98.9% in the worst,** where the two crash just before their turns. Those two timeouts cannot go, since an honest leader may be as late.

Each by itself, with the crash in one place, as the median and the saves over 1 s:

| Change | Before it | With it | |
|---|---|---|---|
| A silent leader is skipped after one timeout and two views, in place of 3 s and two views | 0.60 s, 483 | 0.57 s, 0 | Kept |
| Entries stop gathering at 4 KiB, in place of 32 | 0.56 s | 0.60 s | Worse alone: views are shorter, and the sightings always miss |
| A busy leader waits until the last block is applied and the sightings have come | 0.56 s | 0.57 s | Nothing alone: it was gathering for longer anyway |
| Both of those | 0.56 s | 0.48 s | Kept. A leader's vote queues behind its last, so the wait is nearly free |
| A sighting for each block, without waiting for the last | 0.57 s | 0.56 s | Dropped |
| Attestations leave with each block that is applied | 0.48 s | 0.46 s | Dropped: near servers would make a view for every few books |

A busy leader gathers for at least 50 ms, so that servers on one machine do not spend it on views. At 20 firms a second the median is 0.70 s, and was 0.73.

**The shorter silence is safe,** since any vote to skip is. The log goes on, because a server takes a leader for absent only while it hears five others, and if more than two leaders' views are lost, the timeout doubles, and the silence with it.

Our first figures were a third too high. The simulator lets 1 ms pass between any two tasks, which a vote does some thirty times.

## One round, which we built and rejected

Attestations could carry the time at which the book came. Five from before the cutoff would admit it at once, until four servers have logged that the cutoff has passed, which each does only after its backlog.
[The patch](saves-in-one-round.patch), against `42aa8531`, took the median from 0.56 to **0.32 s,** and the 99th percentile from 0.89 to 0.52. It would also meet the last aim.

But that aim conflicts with a promise. Five honest holders, of which two have a backlog, look just like three beside two liars who hold their word back. So whatever lets the first book in lets a firm with two liars [decide after the cutoff](../bugs/books-in-the-wrong-run.md).
The patch leaves them about a second, but also any stall of the log, in which a firm is told that its book is not saved. We kept the promise. **So a backlog still shuts a book out:** one that arrives in the last 0.3 s, or as much earlier as the servers are behind, is for the next run, and its firm is told so.

## On real machines

Seven servers had 8 cores each, with 9 ms added to what every machine sends. Eight more machines sent 33,317 books in 66 s, each over its own connections. After half a minute one server was killed and another frozen. That was once, with these changes.

| Books that began | Number | Median, s | 99%, s | Slowest, s |
|---|--:|--:|--:|--:|
| Before the failures | 14,530 | 0.39 | 0.74 | 1.32 |
| In the next 9 s | 4,536 | 0.83 | 1.76 | 1.85 |
| Later | 14,251 | 0.99 | 1.92 | 2.35 |
| **All** | 33,317 | 0.68 | **1.78** | **2.35** |

So all were saved within 3 s, and only 76% within 1 s. The simulator recovers within a second, and these did not. It has crashes and no frozen server, but we did not find the cause. [A later search](five-of-five.md) did not see it again on even machines.

## What is next

- A leader's proposal and its last vote could share one witnessing. By calculation that takes 25 ms from each view.
- The miss at 5,000 a second on real machines is not in the protocol. The earlier page points to the store's compaction, and to the link.
