# Bounding the log

A review showed that one liar could make every ledger fall behind the log without limit. It filled each block with 255 copies of an old enrolment, which take
one signature check to approve and four to apply. The mempool's window should have held it to 4 MiB, but began afresh with each incarnation. After four minutes
237 blocks were waiting and a save took 27 to 30 s, while the status said `Serving`. We had counted bytes and entries *in a block*, and nothing limited the blocks in a second.

Going through every entry and message for the same mistake found more. [The table](../../crates/consensus/README.md#entries) has the bounds.

| Found by reading | What a liar got |
|---|---|
| A leader that votes but withholds its block | 2.5 s in every round of turns, and two in a row 5 s. The library skips only leaders that are silent. |
| A leader that shows one server another block | 2 MiB on that disk each turn, which did not count toward the snapshot that erases it |
| Queries for blocks and snapshots | 4 MiB for 50 bytes, twelve at once, without pause |
| Gossip | a signature check for each entry, at any rate |
| Requests for certificates | their answers share a queue with our votes, which are dropped when it is full |
| Answers | 512 MiB in reply to anything, read before it was refused |
| Connections | 2,048 for each peer, each a task on the threads that vote |

## What to limit

| Option | |
|---|---|
| Make each void entry cheap to apply | Needed anew for each kind of entry, and phantom books are not void. |
| Back pressure alone | Bounds the backlog. But the liar still has all of the ledger's thread, and much of the links that a run needs. |
| A share of each block | Blocks come as fast as the network allows, so a share of one is no rate. |
| One bucket for each author, charged as entries are applied | A server that catches up would charge an hour in a second, and a lying leader ignores the bucket. |
| **A bucket for each author at each leader, and one for each leader at each voter**, with back pressure behind them | Local, so it needs no agreement and no common clock. |

The cost does not ask what an entry says: 16 KiB stands for the worst that a short one can do. Honest servers batch, so they pay it seldom, and when they are held back
their batches grow. An honest author needs about 0.35 MB/s for 400,000 books in a minute, and gets 384 KiB/s from each of three to seven leaders. The cost replaces the limit of
256 entries and the rule of one readmission in a block.

## Leaders that stall

What we chose here has since been [removed](../bugs/two-liars-take-over-the-log.md).

| Option | |
|---|---|
| Timeouts so short that two fit in 2 s | Under 0.9 s for a view. Honest views took 0.75 to 0.88 s during a snapshot on a busy machine. |
| Drop a slow leader's messages, so that the library takes it for silent | Loses its votes, which are needed if it is honest and two others are down. |
| A schedule of leaders agreed in the log, as in Carousel | The library asks for a view's leader before the blocks before it are final. |
| **Each server votes at once to skip a leader whose last view was slow** | Always safe. If the servers disagree, the view times out, and then all agree. |

The view's timeout also fell from 2.5 s to 1.6 s, so that one stall alone stays under 2 s, and the idle wait from 400 ms to 250 ms, so that it cannot pass for a stall.

Our first rule ended the oldest suspension when a fifth was due. Under load, honest leaders were suspended for the pause of a snapshot, so they would have pushed the
liars out of the list. Now one whose view timed out is the last to be released.

## A wrong guess: that a rate is enough

With the buckets and back pressure in place, two liars vouched for phantom books of 400,000 firms on a machine with nine threads waiting for each core. The median save took
6.3 s. A rate in bytes assumes a speed for the ledger, and when the ledger is slower, the twelve views that back pressure allows are all full of the liars' entries. So an author now
gets no more into a block while 256 KiB of its own wait to be applied, which adapts to any speed, and an entry names at most 4,096 books.

## Measured

Seven servers and all firms on one 32-core machine, with the disks in memory, one run each. Other work kept the load average as given, so the times are pessimistic
and only roughly comparable. 400,000 firms were enrolled. The liars, servers 6 and 7, ran `--lies hog,flooder,staller` from the start.

| | Load | Result |
|---|---|---|
| 332,698 books at once, before any of this (release build) | 130 to 190 | 114 s; enrolment 6.5 s |
| The same with the buckets (dev build) | 80 to 130 | 66 s; enrolment 9.5 s |
| 500 books a second and two liars, with the buckets | about 300 | median 6.3 s, 99% 9.4 s |
| The same, with the limit on each author's backlog | about 290 | median 0.56 s, 99% 3.0 s, slowest 3.5 s |
| The same again | 190 to 320 | median 0.61 s, 99% 2.7 s, slowest 3.3 s |
| 332,698 books at once, with that limit too | about 300 | 108 s; enrolment 8.3 s |

So at that load we miss the aim of 99% within 2 s, and we have no figure from an idle machine. The likely cause of the tail, not yet shown, is the pause for a snapshot:
phantom books make the ledger larger, and the liars' entries make snapshots more frequent. Encoding them off the ledger's thread would be the next step.
