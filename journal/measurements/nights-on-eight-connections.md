# Two nights on eight connections

10 January 2027.

**The question for real machines.** How long is a full-size night after [the changes to the links](../links/independent-streams.md) and [to the join](../join/at-the-links-rate.md), with a dead disk and a dead machine, and where does its time go?

**The answer.** It took **42.1 minutes,** where [0.3.0 took 59.4](a-night-of-0.3.0.md) on other machines for a tenth fewer gates. The aims were 40 minutes and 1.7 times the limit of its bytes, and **both are missed:** it is 2.1 times.

Each night ran once, as a cooperative's first, on seven virtual machines of 8 cores and 32 GiB that we took as they came. An eighth played the firms. Each had a fresh `market` of 400,000 firms and 12 million invoices, padded to 8 slots a side.
Idle round trips took 1 to 2.5 ms. Hosts were shared, and traffic went through tunnels on the machines' own cores. Unlike earlier nights' machines these had AVX-512, and no time was stolen from them. **So a part of the gain may be the hosts'.**

| | The first | The second |
|---|--:|--:|
| Code | `89d4c644`, with lineups, tags ahead and batches expected sooner | `0f066e8f` |
| The economy's seed | 9201 | 9377 |
| **Minutes** | **48.6** | **42.1** |
| GB of the busiest server | 422 | 436 |
| Bare TCP on eight connections a pair, before and after, MB/s | 315; 226 | 360; 370 |
| **The limit of the bytes,** at the mean of those, in minutes | 26 | 20 |
| Of the processors: the cores in use, tunnels included, over eight | 22 | 21 |
| Of the trips, at 1 ms each | 3 | 3 |
| Equals its rehearsal, and OR-Tools' optimum to the cent | Yes | Yes |

Bare TCP ran among the first five machines before, and among the last committee afterwards. The second night has the [start that follows the amounts](../interior-point/a-start-that-follows-the-amounts.md), with 6% more gates in its descent, and the remaining changes to the join and the workers.
Afterwards one constant of the descent's samples moved by a hundredth, and six workers carry a shuffle's tags for four.

## The second night

Columns are as in [the first such table](where-the-time-goes.md#the-night-before-this-days-changes). Of five members, nine tenths are all five. The settlement's row is its first stretch: the last four sweeps lie between the splitting and the rings.

| Phase | Half done, s | All done, s | Last | Computing and sending | Computing only | Sending only | On disk | Waiting for peers | Cores: server; rest; stolen | MB/s | Disk busy |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| carry forward | 4.2 | 4.6 | 3 | 28% | 58% | 0% | 0% | 14% | 3.4; 0.4; 0.0 | 14 | 1% |
| join | 176.2 | 176.3 | 5 | 60% | 12% | 19% | 0% | 8% | 2.7; 1.0; 0.0 | 159 | 1% |
| pair netting | 186.9 | 187.0 | 5 | 68% | 13% | 14% | 0% | 5% | 3.2; 1.1; 0.0 | 170 | 2% |
| descent | 1837.0 | 1837.0 | 5 | 77% | 3% | 17% | 0% | 4% | 2.7; 1.3; 0.0 | 188 | 2% |
| settlement | 1926.5 | 1926.6 | 5 | 65% | 7% | 19% | 0% | 9% | 2.5; 1.2; 0.0 | 149 | 1% |
| splitting | 2404.9 | 2405.0 | 5 | 68% | 9% | 17% | 0% | 6% | 2.9; 1.2; 0.0 | 141 | 1% |
| rings | 2467.0 | 2467.0 | 5 | 59% | 6% | 22% | 0% | 12% | 2.2; 1.2; 0.0 | 153 | 1% |
| distribution | 2486.2 | 2486.2 | 5 | 70% | 11% | 14% | 0% | 6% | 3.0; 1.1; 0.0 | 156 | 2% |
| final check | 2507.7 | 2507.9 | 1 | 68% | 14% | 13% | 0% | 4% | 3.5; 1.2; 0.0 | 176 | 2% |

| Server | Seconds in steps | Computing and sending | Computing only | Sending only | On disk | Waiting for peers | Cores: server; rest; stolen | MB/s | Disk busy | Peak GiB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 1496 | 82% | 6% | 9% | 0% | 3% | 3.6; 1.5; 0.0 | 164 | 2% | 11.3 |
| 2 | 935 | 71% | 5% | 17% | 0% | 6% | 2.5; 1.2; 0.0 | 180 | 1% | 11.0 |
| 3 | 2436 | 80% | 5% | 12% | 0% | 3% | 3.2; 1.5; 0.0 | 174 | 2% | 11.7 |
| 4 | 2432 | 57% | 5% | 30% | 0% | 8% | 1.7; 0.9; 0.0 | 179 | 1% | 11.8 |
| 5 | 2434 | 75% | 6% | 15% | 0% | 4% | 2.7; 1.3; 0.0 | 174 | 2% | 13.8 |
| 6 | 1339 | 74% | 5% | 17% | 0% | 4% | 2.7; 1.3; 0.0 | 191 | 2% | 11.0 |
| 7 | 1097 | 78% | 6% | 12% | 0% | 3% | 3.2; 1.5; 0.0 | 152 | 2% | 11.4 |

There is no long tail, since members move in step. No member was spared, and none gave way. The first step came about 14 s after the close.
Server 2 lost its disk after 16 minutes, which cost about 9 s, and it had caught up 91 s later. Server 6 was cut off after 23 minutes, which cost about 14 s.

**Memory.** Four of the last committee peaked at 11.3 to 12.0 GiB, and server 5 at 13.8, where 12.7 were forecast and 0.3.0 took 12.4. All had under 12 until the result was sealed.
There the others gave back 4 GiB of freed pages, and server 5 gave back none. By reading, the allocator skips `return_freed_pages` while another thread is purging, as a shuffle worker may be. We did not show that, and it is open.

**The forecast** for the next night was 55.5 minutes, a third too high.

## The first night

| Phase | Half done, s | All done, s | Last | Computing and sending | Computing only | Sending only | On disk | Waiting for peers | Cores: server; rest; stolen | MB/s | Disk busy |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| carry forward | 3.3 | 3.4 | 5 | 29% | 56% | 3% | 0% | 12% | 3.9; 0.4; 0.0 | 19 | 1% |
| join | 188.2 | 188.3 | 3 | 52% | 12% | 27% | 0% | 9% | 2.4; 0.9; 0.0 | 151 | 1% |
| pair netting | 198.1 | 198.1 | 3 | 60% | 10% | 21% | 0% | 9% | 2.7; 1.0; 0.0 | 150 | 2% |
| descent | 2048.3 | 2048.4 | 3 | 72% | 3% | 22% | 0% | 4% | 2.4; 1.3; 0.0 | 160 | 2% |
| settlement | 2231.8 | 2231.9 | 3 | 64% | 5% | 23% | 0% | 8% | 2.1; 1.1; 0.0 | 126 | 1% |
| splitting | 2834.6 | 2834.6 | 3 | 55% | 7% | 28% | 0% | 10% | 2.2; 1.0; 0.0 | 114 | 1% |
| rings | 2853.2 | 2853.2 | 5 | 50% | 6% | 35% | 0% | 9% | 1.6; 1.0; 0.0 | 110 | 1% |
| distribution | 2876.4 | 2876.5 | 3 | 65% | 11% | 16% | 0% | 8% | 2.5; 1.0; 0.0 | 133 | 2% |
| final check | 2901.9 | 2902.3 | 5 | 66% | 13% | 16% | 0% | 5% | 2.8; 1.1; 0.0 | 144 | 1% |

| Server | Seconds in steps | Computing and sending | Computing only | Sending only | On disk | Waiting for peers | Cores: server; rest; stolen | MB/s | Disk busy | Peak GiB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 874 | 65% | 4% | 24% | 0% | 6% | 2.2; 1.1; 0.0 | 172 | 1% | 11.3 |
| 2 | 1930 | 73% | 5% | 18% | 0% | 4% | 2.7; 1.3; 0.0 | 133 | 2% | 11.3 |
| 3 | 2821 | 58% | 4% | 31% | 0% | 7% | 1.8; 0.9; 0.0 | 148 | 1% | 11.8 |
| 4 | 2807 | 63% | 5% | 26% | 0% | 6% | 2.1; 1.1; 0.0 | 150 | 1% | 11.9 |
| 5 | 2808 | 71% | 6% | 17% | 0% | 7% | 2.7; 1.3; 0.0 | 146 | 2% | 11.7 |
| 6 | 1308 | 75% | 4% | 17% | 0% | 4% | 2.7; 1.4; 0.0 | 174 | 2% | 11.1 |
| 7 | 1506 | 66% | 4% | 26% | 0% | 5% | 2.4; 1.2; 0.0 | 123 | 2% | 11.6 |

Its descent sent 183 to 193 MB/s for six minutes. Within one step that fell to about 150, and stayed there under three committees. We began nine more machines at about that time, and bare TCP had lost a quarter by the end.

## What stands in the way

- **Bytes.** Forty minutes allow 414 GB at the second night's rate, and it sent 436. The two lower starts of the descent have added a tenth to the night's gates since 0.3.0.
- **The machines.** [Two committees at once](../links/independent-streams.md#what-stands-in-the-way) sent only 17% more than one. So 1.7 times the limit, which is 215 MB/s throughout, is all that they carry.
- **The sorts** send 120 to 150 MB/s. [An opening in the background](../join/at-the-links-rate.md#what-stands-in-the-way) would gain a calculated 75 s, and logging operands earlier perhaps 80. Together they would just do.

## Pilots

A pilot has one connection and no long table, so it gains nothing, and pays for its longer descent. `tools/bench 2000 market 9411` ran in turns on 32 quiet cores, and all six runs cleared the same cents.

| | 0.3.0 | `58ca8c33` |
|---|--:|--:|
| Seconds | 46.1, 47.4 and 47.8 | **56.0, 57.2 and 57.0** |
| Gates an invoice | 157,500 | 193,200 |
| Layers | 24,132 | 30,206 |
| Peak GB | 1.04 to 1.08 | 1.05 to 1.08 |

`SEED=9412 CORES=0 tools/far/night 2000 100 30` took **675 s** with `0f066e8f`, once, on seven cores of a busy machine. A member sent 3.3 GB. Such a night [took 613 and 627 s](where-the-time-goes.md#pilots) shortly before 0.3.0. So the aim of a pilot that is no slower is missed too.
