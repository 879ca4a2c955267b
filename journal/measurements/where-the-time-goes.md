# Where a full-size night's time goes

10 January 2027.

**The questions for real machines.** One machine cannot answer them, since five members need 40 cores and links of their own.

1. How long is a full-size night, with a dead disk and a dead machine, and what do the members do or wait for meanwhile? Seven servers, and one machine for the firms.
2. In that night a member sent 90 MB/s where bare TCP carried 230. Which rule for sending keeps such links full? Five more machines.
3. Does [the rush](../saving/the-floor-of-a-save.md) meet its aim at 20 ms? How long is a pilot between cities when each member has cores of its own? Eight small machines.

**The machines** had 8 AMD EPYC cores and 32 GiB, and round trips of 3 ms. They share their hosts, and their traffic goes through tunnels on their own cores. Every night had the same seven, as they were given to us, and the same `market` of 400,000 firms and 12 million invoices (seed 6301), padded to 8 slots.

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

| Phase | Half done, s | All done, s | Last | Computing and sending | Computing only | Sending only | On disk | Waiting for peers | Cores: server; rest; stolen | MB/s | Disk busy |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| carry forward | 4.3 | 4.6 | 5 | 24% | 69% | 2% | 1% | 3% | 3.4; 0.3; 0.8 | 14 | 3% |
| join | 329.2 | 329.3 | 2 | 54% | 20% | 18% | 0% | 8% | 2.5; 0.6; 0.8 | 89 | 3% |
| pair netting | 353.9 | 353.9 | 2 | 54% | 15% | 18% | 0% | 12% | 2.5; 0.6; 0.6 | 86 | 2% |
| descent | 2877.4 | 2877.5 | 2 | 76% | 5% | 14% | 0% | 5% | 2.7; 0.9; 0.5 | 112 | 2% |
| settlement | 3061.8 | 3061.9 | 2 | 68% | 9% | 14% | 0% | 9% | 2.5; 0.9; 0.3 | 128 | 2% |
| splitting | 3741.1 | 3741.2 | 2 | 66% | 12% | 15% | 0% | 6% | 3.0; 0.9; 0.3 | 119 | 1% |
| rings | 3757.7 | 3757.8 | 2 | 53% | 14% | 21% | 0% | 12% | 2.3; 0.9; 0.2 | 114 | 2% |
| distribution | 3789.1 | 3789.2 | 2 | 63% | 10% | 18% | 0% | 9% | 2.4; 0.7; 0.6 | 98 | 2% |
| final check | 3815.4 | 3815.5 | 2 | 70% | 14% | 11% | 0% | 5% | 3.4; 0.9; 0.2 | 142 | 1% |

| Server | Seconds in steps | Computing and sending | Computing only | Sending only | On disk | Waiting for peers | Cores: server; rest; stolen | MB/s | Disk busy | Peak GiB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 1739 | 75% | 8% | 13% | 0% | 4% | 2.8; 0.9; 0.6 | 120 | 2% | 11.5 |
| 2 | 3697 | 69% | 8% | 16% | 0% | 7% | 2.8; 0.9; 0.1 | 111 | 2% | 12.0 |
| 3 | 1203 | 64% | 10% | 20% | 0% | 6% | 2.7; 0.8; 0.1 | 126 | 1% | 11.6 |
| 4 | 3703 | 68% | 8% | 16% | 0% | 8% | 2.5; 0.8; 0.5 | 111 | 2% | 11.8 |
| 5 | 1958 | 79% | 7% | 10% | 0% | 3% | 3.0; 0.8; 0.7 | 101 | 2% | 10.5 |
| 6 | 3696 | 71% | 8% | 16% | 0% | 5% | 2.7; 0.9; 0.6 | 114 | 2% | 12.0 |
| 7 | 2491 | 78% | 7% | 11% | 0% | 4% | 2.9; 0.9; 0.9 | 109 | 3% | 10.5 |

**There is no long tail, since members move in step.** Each phase ends within 0.3 s for all five, and which is last means nothing. The tail is inside every layer, where four wait for the slowest. A member nearly always has something to do, but only for a third of its cores and under half of its link.

| Outside the steps | Seconds |
|---|--:|
| From the close to the first step: the probe of the links, and reading the books | 15 |
| The join waits for its large checkpoints to be sealed | 44 |
| A dead disk at 48%, until the circuit was as far again. The server had caught up after 117 s. | 19 |
| A silent machine at 64%, likewise | 18 |

## What one iteration waits for

We repeated one iteration of the descent, of 379 MB and 154 layers, on five other machines. [The patch](where-the-time-goes/trace.patch) is the earlier [trace](../links/keeping-the-links-busy.md#the-trace), ported to `7944e2fa`.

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
The last 45% of the time went on about a hundred narrow layers on the firms' side, which carry under a third of the bytes. [A fit](../interior-point/what-an-iteration-costs.md) to the whole night's steps gives 0.77 s for 1e9 gates and 12.7 ms a layer, so layers are half of the descent.

## What we tried

Noise between minutes is larger than most effects, so rivals took turns step by step. They are seconds for the same steps, and only those in one row compare.

| Change | Without | With |
|---|--:|--:|
| **[The starved member hears no gates](../trips/sparing-a-slow-member.md)** | 7.9 | **5.8** |
| The same for a member that is only twice as slow | 5.2 | 5.6 |
| No told gates, in three trials | 56.0; 6.3; 5.6 | 52.7; 6.7; 4.8 |
| Longer told gates | 5.6 | 5.1 |
| Skipping the kings for four times as much, in two trials | 7.9; 5.6 | 8.0; 5.4 |
| A quarter of the chunk for a king | 5.6 | 5.3 |
| A fixed pace of 170 MB/s; of 200 | 56.0; 6.3 | 52.8; 7.6 |
| CUBIC | 6.3 | 8.1 |
| 5 lanes for 20 | 50.7 | 49.9 |
| Only four cores; three, with 5 lanes | 31.7 | 36.4; 38.0 |
| [Flights](../trips/flights.md), in three forms | 45.1 | 47.5 to 55.0 |
| Flights at 20 ms and 1 Gbit/s | 41.6 | 51.4 |

**Wrong guesses.**

- **TCP.** It sent 5% of its bytes twice, its round trips were 10 to 20 ms, and the pacer took a link for 771 MB/s. Yet a fixed pace gained nothing.
- **A lack of cores.** A machine that lost two cores to its host under traffic still got seven for plain loops. Loops at idle priority beside bare TCP lowered the stolen time, and the rate too.
- **Flights** gained on emulated links, and so were on for all distant committees for twenty minutes. At full size they lost a quarter.

A first try at the rush sent all firms from one machine, beside a rehearsal. That machine fell behind before any server failed, and saves took up to 112 s. It says nothing of the servers.

## The night after them

The same machines and market then ran `4108d83f`, with the same two failures at about the same points. **It took 3,030 s, or 50.5 minutes,** and equalled its rehearsal and the optimum. The busiest server sent 385 GB, which need 26 minutes, so that is 1.9 times the limit.
The host of server 4 took two cores from it, and it was spared in 157 of 1,002 steps. Hosts differ from hour to hour, so one night each does not part their share from the code's.

| Seconds from the first step | Before | After |
|---|--:|--:|
| Until the join is done | 329 | 222 |
| Until the descent is done | 2,877 | 2,124 |

Its descent had 1,458e9 gates for 1,600e9. [Gentler last steps](../interior-point/a-calmer-descent.md#the-end-of-a-full-size-night) have since added about 4% to that.

| Phase | Half done, s | All done, s | Last | Computing and sending | Computing only | Sending only | On disk | Waiting for peers | Cores: server; rest; stolen | MB/s | Disk busy |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| carry forward | 2.9 | 3.2 | 2 | 26% | 73% | 2% | 0% | 0% | 4.1; 0.4; 0.0 | 21 | 2% |
| join | 221.2 | 221.4 | 2 | 56% | 23% | 15% | 0% | 7% | 3.0; 0.8; 0.2 | 133 | 2% |
| pair netting | 231.7 | 231.9 | 2 | 75% | 17% | 6% | 0% | 3% | 3.8; 1.0; 0.1 | 165 | 2% |
| descent | 2123.2 | 2123.4 | 2 | 72% | 5% | 17% | 0% | 6% | 2.5; 1.0; 0.5 | 136 | 2% |
| settlement | 2323.1 | 2323.4 | 2 | 63% | 9% | 17% | 0% | 11% | 2.2; 0.9; 0.6 | 118 | 2% |
| splitting | 2911.7 | 2911.9 | 2 | 63% | 11% | 18% | 0% | 8% | 2.6; 0.9; 0.5 | 116 | 2% |
| rings | 2926.1 | 2926.3 | 2 | 50% | 9% | 28% | 0% | 13% | 2.1; 0.9; 0.3 | 127 | 1% |
| distribution | 2950.3 | 2950.5 | 2 | 72% | 10% | 12% | 0% | 6% | 2.8; 0.8; 0.5 | 131 | 2% |
| final check | 3004.4 | 3004.7 | 7 | 50% | 10% | 19% | 0% | 21% | 1.6; 0.5; 1.2 | 66 | 3% |

| Server | Seconds in steps | Computing and sending | Computing only | Sending only | On disk | Waiting for peers | Cores: server; rest; stolen | MB/s | Disk busy | Peak GiB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 2902 | 68% | 7% | 18% | 0% | 7% | 2.5; 0.9; 0.4 | 126 | 2% | 11.4 |
| 2 | 2906 | 66% | 8% | 18% | 0% | 8% | 2.6; 1.0; 0.0 | 129 | 2% | 11.0 |
| 3 | 2905 | 63% | 8% | 20% | 0% | 9% | 2.4; 0.9; 0.2 | 131 | 2% | 11.4 |
| 4 | 1675 | 75% | 7% | 13% | 0% | 5% | 2.4; 0.7; 2.0 | 114 | 4% | 10.8 |
| 5 | 1214 | 76% | 7% | 13% | 0% | 3% | 2.7; 0.8; 0.8 | 152 | 2% | 10.3 |
| 6 | 1695 | 72% | 6% | 16% | 0% | 5% | 2.7; 1.0; 0.3 | 145 | 2% | 10.8 |
| 7 | 1210 | 65% | 10% | 15% | 0% | 10% | 2.4; 0.9; 0.7 | 111 | 2% | 10.7 |

## Pilots

On emulated links of 30 ms and 100 Mbit/s, with four cores a server, a fresh `market` of 2,000 firms took **613 s,** where two had taken [771](a-pilot-in-13-minutes.md) on a busier machine. It equalled its rehearsal.
The descent took 400 s, the sweeps 60 and the splitting 108. A member used 107 s of processor and 0.73 to 0.83 GB.
A second market, beside many rehearsals, took 627 s and equalled its own.

On loopback, `99c87f67` and `4108d83f` took turns on 32 shared cores without AVX-512. All runs of a size cleared the same cents. The host grew quieter meanwhile, so the gain in time is within the old build's range.

| Firms | Seconds: old | New | Processor seconds: old | New | Peak GB: old | New |
|---|--:|--:|--:|--:|--:|--:|
| 2,000 | 65.7, 69.0, 56.5 | 60.2, 54.7, 48.8 | 405, 430, 336 | 349, 321, 274 | 1.09 to 1.11 | 0.97 to 1.06 |
| 15,000 | 270, 249, 214 | 217, 207, 179 | 3,502, 3,379, 2,954 | 2,802, 2,698, 2,337 | 2.25 to 2.36 | 2.06 to 2.13 |

**On seven machines,** each server had 4 cores, 100 Mbit/s and 31 ms to the others, with packets of up to 60,000 bytes. With `4108d83f`, a fresh `market` of 2,000 firms took **773 s,** and equalled its rehearsal.
The descent took 501 s, the sweeps 68 and the splitting 150. Its 27,962 trips need 432 s, and a member's 2.6 GB need 209.
A member used a fifth of a core. It was sending in 57% of the samples, computing in 17%, and only waiting in 26%. Such a packet takes 4.8 ms at each end of such a link, which may be why [flights](../trips/flights.md) show no gain here. We did not run the old build on these machines.

## Quality on the same code

These are rehearsals with the final constants, on fresh seeds, against OR-Tools.

| `tools/quality.py` | Result |
|---|---|
| `--suite ordinary thin --firms 6000 --seeds 6321` | 13 runs, no loss |
| `--suite shapes scales --firms 3000 --seeds 6321` | 28 runs, of which one lost 1.5e-6 |
| `--suite attacks --firms 1000 --seeds 6322`, on `market` and `nightly` | Honest firms kept 44% and 35% under `wavy-net`, **52% and 91% under `tied-ruler`, and 90% under `fed-ruler` on `market`.** The other 131 runs left them 99.92% or more. |

The rulers had passed before, on other seeds. `99c87f67` leaves 97% on that draw of `tied-ruler`, so the weakness is not new. **But it has grown:** in six draws of each ruler on `market`, that one included, honest firms kept under 99% four times, and once with `99c87f67`.
A fresh full-size `regions` cleared OR-Tools' optimum to the cent, with 1.99e12 gates.

## What stands in the way

- **Bytes.** At these links' rate, 25 minutes allow 370 GB with no pause at all. At the 1.5 times that quiet hosts have given, they allow 245.
- **Dependent layers.** Even bare rounds reach only three fifths of the link's rate here, and an iteration is 154 of them. Sending sooner, or with fewer trips for more bytes, gained nothing. Only a second, independent stream of work or fewer iterations would.
- **The hosts.** The same iteration took 3.0 s and 7.5 s within a minute. We had no machines with cores and links of their own.
