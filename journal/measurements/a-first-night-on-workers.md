# A first full-size night on workers

**The question.** On one computer, shards only share its cores and its memory. So only separate machines can say whether four are 2.4 times as fast as one, how much memory each needs, and what they then wait for.
Five operators with four machines each are the fewest that can answer it. We ask before the circuit is final, so that what we find can still be mended.

## Two trials

Each had 20 virtual machines of 8 cores, and a `market` of 400,000 firms and 12 million invoices. We stopped both early in the descent. The first build was that of "Let each shard seal its own stretch of a checkpoint", and the second that of "Keep more passes on their way across shards".

| | Four machines, first | Four, second | One machine |
|---|--:|--:|--:|
| An iteration of the descent, s | 2.7 to 4.0 | 1.8 to 3.4 | 2.0 to 2.7 |
| A round of the first tree, s | 4.9 to 6.4 | 4.5 to 7.5 | |
| A wide level of the sort, s | 3.5 to 5.9 | 2.1 to 3.2, after the first three | |
| The join, minutes | 6.0 | 4.5 | |
| Sealing a large checkpoint | 622 MB in 18 s | 547 MB in 3.6 s | |
| Peak memory of the server; of a worker, GiB | 5.2; 3.7 | 5.3; 3.8 | 9.9 |

The last column is from the first trial, after we had killed all 15 workers at once. The servers went on by themselves, and ended their next step 25 s later.

**So four machines were no faster than one.** Their cores were 80% idle, and each moved 45 to 100 MB/s. Plain TCP between the same machines, all busy at once, gave 240 to 550 MB/s each.
A round trip took 2 ms when idle, and 3 to 15 ms under that load. It was the same inside an operator as between two, where the design assumed 0.5 ms and a separate link. [Shards](../shards/shards.md) has what follows from that.
Some machines lost a third of their processor time to their hosts for a while, so small differences mean nothing.

## A whole night on seven machines

**The question.** Does a full-size night with the interior-point solver equal its rehearsal, how long does it take, and what do a dead member and a wiped one cost under the rule of least waste? Seven servers of 10 GiB and 8 cores do not fit on our machine.

It equalled its rehearsal, and took 40.2 minutes. [The manual](../../docs/performance.md) has the figures. What they point to:

- **The splitting is the slowest phase for its gates:** 1.7 s for 1e9, against 1.1 in the descent. Its longest steps took 17 to 26 s, and liars would choose those.
- **A new committee's first step took 15 s longer than usual,** for the graph's route and the tours.
- A member used 2.9 of its 8 cores, and a third of its link.

**The pilot.** With 26 Newton steps, `demo` at 2,000 firms took 51 to 55 s, against 62 to 65 for `d092e5a`. An attack then called for 28. At `fccca7d` it took 61.9, 58.0 and 57.1 s, against 64.4, 60.4 and 56.7,
with 23% less processor time and 43% more memory.
