# Where a full-size night's time goes

10 January 2027.

**The questions for real machines.** One machine cannot answer them, since five members need 40 cores and links of their own.

1. How long is a full-size night, with a dead disk and a dead machine, and what do the members do or wait for meanwhile? Seven servers, and one machine for the firms.
2. In that night a member sent 90 MB/s where bare TCP carried 230. Which rule for sending keeps such links full? Five more machines.
3. Does [the rush](the-floor-of-a-save.md) meet its aim at 20 ms? How long is a pilot between cities when each member has cores of its own? Eight small machines.

**The machines** had 8 AMD EPYC cores and 32 GiB, and round trips of 3 ms. They share their hosts, and their traffic goes through tunnels on their own cores. Both nights had the same seven, as they were given to us, and the same `market` of 400,000 firms and 12 million invoices (seed 6301), padded to 8 slots.

@SECOND@

## The night before this day's changes

With `99c87f67` it took **3,836 s, or 63.9 minutes.** It equalled its rehearsal, and OR-Tools' optimum of 272,115,429,782 cents.

| The limit | How we counted it | Minutes |
|---|---|--:|
| **Bytes** | The 418 GB of the busiest server, at the 245 MB/s that bare TCP usually carries among five such machines | **28** |
| Processor | 3.6 cores in use on average, tunnels included, over 8 | 28 |
| Trips | 205,839 of 1.5 ms | 5 |

So it took 2.2 times its limit. Bare TCP's slowest machine had 206 MB/s just before the night, and 307 just after.

`tools/sample-server.py` looked at each member five times a second, and `tools/time-table.py` made these tables. Times count from the first step, which came 15 s after the close. Publication took 5 s more after the last.
Of five members, nine tenths are all five. *Computing* means that at least one thread of the circuit could run, and *sending* that a link's thread could, or that over 64 KiB were unacknowledged.

@TABLE1@

**There is no long tail, since members move in step.** Each phase ends within 0.3 s for all five, and which is last means nothing. The tail is inside every layer, where four wait for the slowest. A member nearly always has something to do, but only for a third of its cores and under half of its link.

| Outside the steps | Seconds |
|---|--:|
| From the close to the first step: the probe of the links, and reading the books | 15 |
| The join waits for its large checkpoints to be sealed | 48 |
| A dead disk at 48%, until the circuit was as far again. The server had caught up after 117 s. | 19 |
| A silent machine at 64%, likewise | 18 |

## What one iteration waits for

We repeated one iteration of the descent, of 379 MB and 154 layers, on five other machines. [The patch](where-the-time-goes/trace.patch) is the earlier [trace](keeping-the-links-busy.md#the-trace), ported to `7944e2fa`.

| Five steps of each, in turns | MB/s |
|---|--:|
| Bare TCP, in one stream | 246 |
| Bare TCP, in rounds of 512 KiB to each peer | 152 |
| The descent's first steps | 68 |

| On the critical path, ms | With one starved machine | With all five somewhat crowded |
|---|--:|--:|
| Messages in flight | 3,833 | 1,970 |
| In our own queues | 904 | 708 |
| Computing | 841 | 1,175 |
| Waking threads | 519 | 284 |
| **In all** | **6,097** | **4,140** |

The path was some 250 messages of gates, one after another. Passes were hidden behind them, or nearly. A message took 2 to 3 ms between quiet machines, and 12 to 16 ms to or from the starved one.
The last 45% of the time went on about a hundred narrow layers on the firms' side, which carry under a third of the bytes. [A fit](what-an-iteration-costs.md) to the whole night's steps gives 0.77 s for 1e9 gates and 12.7 ms a layer, so layers are half of the descent.

## What we tried

Noise between minutes is larger than most effects, so rivals took turns step by step. They are seconds for the same steps, and only those in one row compare.

| Change | Without | With |
|---|--:|--:|
| **[The starved member hears no gates](sparing-a-slow-member.md)** | 7.9 | **5.8** |
| The same for a member that is only twice as slow | 5.2 | 5.6 |
| No told gates, in three trials | 56.0; 6.3; 5.6 | 52.7; 6.7; 4.8 |
| Longer told gates | 5.6 | 5.1 |
| Skipping the kings for four times as much, in two trials | 7.9; 5.6 | 8.0; 5.4 |
| A quarter of the chunk for a king | 5.6 | 5.3 |
| A fixed pace of 170 MB/s; of 200 | 56.0; 6.3 | 52.8; 7.6 |
| CUBIC | 6.3 | 8.1 |
| 5 lanes for 20 | 50.7 | 49.9 |
| Only four cores; three, with 5 lanes | 31.7 | 36.4; 38.0 |
| [Flights](flights.md), in three forms | 45.1 | 47.5 to 55.0 |
| Flights at 20 ms and 1 Gbit/s | 41.6 | 51.4 |

**Wrong guesses.**

- **TCP.** It sent 5% of its bytes twice, its round trips were 10 to 20 ms, and the pacer took a link for 771 MB/s. Yet a fixed pace gained nothing.
- **A lack of cores.** A machine that lost two cores to its host under traffic still got seven for plain loops. Loops at idle priority beside bare TCP lowered the stolen time, and the rate too.
- **Flights** gained on emulated links, and so were on for all distant committees for twenty minutes. At full size they lost a quarter.

A first try at the rush sent all firms from one machine, beside a rehearsal. That machine fell behind before any server failed, and saves took up to 112 s. It says nothing of the servers.

## What stands in the way

- **Bytes.** At these links' rate, 25 minutes allow 370 GB with no pause at all. At the 1.5 times that quiet hosts have given, they allow 245.
- **Dependent layers.** Even bare rounds reach only three fifths of the link's rate here, and an iteration is 154 of them. Sending sooner, or with fewer trips for more bytes, gained nothing. Only a second, independent stream of work or fewer iterations would.
- **The hosts.** The same iteration took 3.0 s and 7.5 s within a minute. We had no machines with cores and links of their own.
