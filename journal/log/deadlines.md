# Deadlines and evictions in the log, the store and the listener

**The problem.** Three bugs had one cause: [a skipped view](../bugs/a-far-server-never-fetched-a-skipped-view.md), [repair on a thin link](../bugs/repair-never-ended-on-a-thin-link.md) and
[large uploads](../bugs/large-uploads-pushed-each-other-out.md). A fixed limit ended work that was getting on, and the next try met the same limit.
The rule is now that a limit gives up only on silence, or grows when it has failed. This page lists them all for `consensus`, `server` and the listener of `net`.

## Queries to peers

| Option | Why not, or why |
|---|---|
| Longer fixed limits | They move the edge, and a dead peer costs that long |
| Give up only when no bytes come | A liar trickles 16 MiB for 85 minutes, and holds a batch of repairs meanwhile |
| Each peer's limit doubles when it times out | A liar is asked whenever the honest ones are busy, so it drives its own limit to the cap |
| Each caller doubles after a failed round | Small batches that succeed would reset it, and starve a large one. A round of six timeouts is also slow to learn from |
| **All get what the third slowest needs** (`patience.rs`) | It is in one place, and no caller changes |

These were weighed by reasoning, and only the last was built. A peer that runs out of time is taken to need twice as much, if anything at all has come from it in the last 4 s.
A silent peer is given up at the usual limit, or at the next multiple of it.

*Two liars cannot lengthen a wait.* With six peers alive the two largest needs are left out, with five the largest, and with four or fewer none. A silent peer is one of the two faulty.
So the limit is at most an honest peer's need. *It grows when it must.* A book or block has three honest holders. If none of them answers in time, all three needs double, and so the limit does.
*Safety does not depend on it.* Every answer is checked as before, and the transport could always delay one. Nothing new is voted on, applied or sent.
A second model read this argument and the code, and accepted them.

A need halves with each quick answer, down to four times what that took. For data only answers of 1 MiB count, since short ones say nothing of a link's width.
**A wrong guess:** needs also halved after 8 times their length. The simulator then did not copy a large book at 40 s a piece. A copy lasts far longer than that, so the needs of the peers that were not being asked lapse in its middle. It is now 600 times.

## The list

| Limit | At first | Now |
|---|---|---|
| A view | 250 ms and four laps | Grows, [as before](the-pacemaker.md), to 2 minutes |
| The library's request for a certificate | 1 s | **Follows the view's** |
| Report, order, hold, epoch, amendments, circuit | 3 to 10 s | **Grow,** to 20 minutes |
| A peer counts as reachable | 4 s | **Grows with those** |
| Blocks, a piece of a snapshot, a batch of books, a piece of a book, the average for its pieces | 3 to 15 s | **Grow,** to 20 minutes |
| A peer that says `Busy` to a piece | 15 s | No progress for that long |
| A long request or answer, when memory is full | The largest and oldest went | **After 5 s of silence, or for one that will end sooner** |
| A request that has been read, likewise | The same | **A long one after 2 minutes, and a short one only if such requests fill the memory** |
| The wait for a receipt | 20 s | **And 2 s for each MB.** The book stays on the disk after it |
| 64 KiB of a frame; an idle connection | 20 s; 30 s | Silence, or under 3.3 kB/s |
| A snapshot that is held for a peer | 60 s after it last asked | Silence |
| A leader's turns | 3 s and two views | Silence |
| The operators' wait for the log; the pauses before resending, hedging and repair; the graces at a start | | They end no work |
| Queues of votes, the last four blocks of a peer, 32 MiB for a peer, a muted peer | | What is dropped is sent again or fetched |

The runner's [calls](../bugs/far-servers-failed-every-set-up.md) grow up to 20 s, and [its transfers](../bugs/files-of-runs-never-came-over-a-thin-link.md) may slow to 2 kB/s. A worker has 2 s to answer its own server, and is otherwise only left out.

## Still fixed

None of these was shown to fail on real servers. The edges are calculated.

| Limit | It fails for ever if | Why it stays |
|---|---|---|
| A handshake, 10 s, and 20 s on the run port | A round trip takes about 5 s | The caller has proved nothing yet |
| A message to a peer, 4 s and 1 s for each 100 kB | A link is below 100 kB/s and an entry is long. Above a round trip of 4 s, the connection is made anew all the time | It is how a dead connection is noticed. Entries are also resent every second, so a longer limit alone would not help |
| An ordered snapshot, 10 minutes | Three peers cannot store one in that time, and list none in common | It bounds the blocks on the disk |
| 1 GiB of large books that wait for five servers, the oldest giving way | Not for ever, but gigabytes of books that reach the servers in different orders are sent many times | It is a rule of the replicated state, and needs a new version |
| The limit for seeds, or a listed snapshot, that only one or two slow peers have | Two liars answer quickly that they lack it, and the other honest peers are quick | The slow peers cannot be told from liars |
