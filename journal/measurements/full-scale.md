# The first runs at full scale

**Problem.** Everything had run on one machine, at 10,000 firms, where the processor is the limit. This is what changed
at 400,000 firms on seven machines. The final figures are in [docs/performance.md](../../docs/performance.md).

**How we looked.** A server logs each step with its time, gates, layers and bytes (`tools/timeline.py`). Beside it we
sampled CPU and memory twice a second. A scratch build timed gates, exchanges and routes apart, and a scratch copy of
`committee_bench` ran on five machines with the sizes of `Tuning` as arguments.

**A warning.** The machines were rented, shared and unequal. The same benchmark twice could differ by a factor of two,
and we had time for one or two trials of each setting, not for three alternating ones. The comparisons here guided
choices. They do not prove gains.

## It is the links

Nothing broke: the first run that we let finish equalled the rehearsal bit for bit, in 29.4 minutes. But a member used
1.7 of its 8 cores. Plain TCP between the same machines showed why:

| | Round trip | One stream | Eight streams | To four peers at once |
|---|---|---|---|---|
| Between near machines | 1 to 2 ms | 200 MB/s | 330 MB/s | 320 to 470 MB/s |
| To or from a far one | 2 to 5 ms | 60 MB/s | 120 MB/s | 280 MB/s |

In the solver, 70% of the time went to gates and 28% to exchanges. A step's gates took about *bytes ÷ 230 MB/s +
layers × 5 ms*. The terms add up, although 20 lanes were meant to hide one behind the other. Lanes do hide the round
trip of a wide layer. But they all reach the narrow layers together, at the top of each firm's sums, and then
the links are idle. So the large gains had to come from the schedule, with layers priced beside gates
([the solver](../former-solvers/solver-search.md)). What follows is the rest.

## What we changed

**Long openings ran on one thread.** The first checkpoint seals 750 MB, and took 13 to 22 s. Cut into pieces for several
threads it took 9 to 10 s. Our first version (`acda734`) borrowed the lanes' channels, with a verdict for each piece. Three
tests of lying members failed on it, since a liar's stale message on a lane now surfaced only after an opening.
`df91830` gives the pieces channels of their own, under one verdict.

**A swap seated the straggler again.** In the first run, three swaps in a row brought back the same five servers, at up to
16 s each. A swap happens as a checkpoint commits, when the stand-bys cannot have it yet, and the roll call waited only a
second for them. With small checkpoints that had been enough. After a swap it now waits two timeouts.
It was worth mending. When that run's fourth swap did replace its far machine, an epoch of the descent fell from 54 s to 41 s.
It is not fully mended: the join's large checkpoint can take longer still to fetch, and twice the same five sat again after it. A swap
also comes to nothing when the stand-bys were swapped out before. The last run had five swaps, each with 5 to 15 s of set-up.

**Exchanges left most links idle.** A pass uses three of the twenty links at a time, with one stream on each. A table of 13
columns made only two passes. A long table is now cut into four if it has twelve columns, and a worker has two
connections to each peer. Milliseconds for one exchange of 5.5 million rows:

| | 13 columns, passes of 8 | passes of 4 | 20 columns, passes of 8 | passes of 4 |
|---|---|---|---|---|
| Near machines | 228, 537 | 188 to 321 | 431, 483 | 275 to 456 |
| One far machine | 606, 656 | 598 | 570, 709 | 720 |
| 20 ms, 1 Gbit/s | 1,154 | 579 to 700 | 1,063 | 976 |

It costs up to half as much CPU again, which these machines have to spare. The second connection showed only on
single columns over slow links (114 ms against 95 with three, and 192 against 178 with two). Eight were no better.

**BBR paces bursts.** It was these machines' default. A layer is a burst, so we ask for CUBIC on a committee's sockets. At
20 ms a layer of 5.5 million gates took 25 ms against 32, and one of 44 million 61 against 71. Retransmissions halved. On
near machines the gain was within the noise.

## What we tried and dropped

| Guess | What we saw |
|---|---|
| Page faults are the cost: they were the top of the first profile. Keep freed memory for 20 s | No faster, and the peak rose from 10.5 to 13.2 GiB, past our limit of 12. `dbf2faa` has it, for it does save CPU on one machine |
| 8 lanes for 8 cores, not 20 | A narrow layer took 1.7 ms against 2.2, and a wide one 30 ms against 26 |
| Skip the king for layers up to 6 million gates | 7.7 ms against 10.5 with a far machine, but 28 against 25 at 1 Gbit/s |
| A path with 13 different links, where ours uses one twice | A route took 4.9 s against 5.3. But one member then receives four sheets, not three, which must lose where its own link is the limit |

Not built: five rotated copies of each route, which would use all twenty links. Each copy needs 0.4 GB of tags and plans and up to
0.5 GB of unchecked passes, and takes 4 s to set up after every change of committee.

## What was left, largest first

1. **The schedule.** The descent and the settlement are four fifths of a run.
2. **Overlap.** A payable's sums do not depend on the exchange that feeds the receivable's, yet they wait for it, as `Backend` does
   one thing at a time. Exchanges use the links at less than half their rate. ([Since done.](../exchanges/overlap.md))
3. **The choice of committee.** It starts with the first five to be ready, and finds better ones only by swaps. Servers could
   measure their links before the cutoff.
4. **The join's last step** takes as long as the whole sort: 29 billion gates to merge accounts, and five routes.
5. **Steps are too long.** A segment should take 20 s, but a checkpoint can only fall between steps, and an epoch, a late
   tide or the join's last step takes one to two minutes. That is what a failure throws away. A liar who is caught only at the
   checkpoint cost 87 s, and ours spoilt seven committees. Five of those came after a crash, when the one honest committee of six was
   tried last: its members had been swapped out as slow (8 points of suspicion) or had sat with the crashed server (4), and
   a failed check adds only 4. That run took 44 minutes, past our limit. [Committees are now chosen differently](../committees/committees-and-strikes.md#ordering-the-list).

## The second round

We took that list in order. The figures of whole runs are in [docs/performance.md](../../docs/performance.md).

| Change | What it gave |
|---|---|
| [Sums of products](../five-of-seven/sums-of-products.md), and a [descent](../former-solvers/cheaper-descent.md) and [settlement](../former-solvers/a-cheaper-settlement.md) written for them | 91,177 gates an invoice became 60,467, and 185 GB became 129. This is most of the gain. |
| [Exchanges beside the gates](../exchanges/overlap.md) | A tenth to a sixth of a solver step |
| [Layers of one trip](../links/layers.md) | A seventh on the old descent far apart, and **about 3%** on the new one |
| [Committees chosen by evidence](../committees/committees-and-strikes.md), and steps of about 10 s | A crash and a liar took 18 minutes, not 44 |

**Memory peaked where we had never looked.** We knew that the join was the peak, and made it smaller. Then a whole run reached 12.5 GiB, past our limit of 12.
Samples twice a second showed 10 GiB in the join, and the peak in the run's last ten seconds: the statements and their masks came on top of the routes and of the solver's
state, which nothing needed any more. `6332687` frees those first, and peaks at 10.2 GiB.

**A second night costs more than a first.** When every firm sends a new book that is a run behind, the servers hold two books and a statement for each. That took 20 GiB,
and its first checkpoint 43 s. Firms that fetch before they send avoid it, but those who send during a run cannot. [Cutting the input up](../join/a-second-night.md) has since mended the memory.

**What is left now.**

1. The settlement sends only 130 MB/s nearby. We think that it waits for its many narrow exchanges, each ten permutations in a row, but have not profiled it.
2. Two thirds of its rounds do nothing on an ordinary night. They are the price of opening nothing, and of one schedule for all economies.
3. Far apart, checkpoints took 150 s, and two committees were relieved in the join, whose shuffles are slower than par.
