# Nights on the final circuit

10 January 2027.

**The questions for real machines.** Seven full-size servers do not fit on one machine with cores and links of their own.

1. How long is a full-size night in one region, with a dead disk and a dead machine? Seven machines, and one for the firms.
2. What do two liars add to it? Seven more, since each night takes about an hour.
3. How long is it at 20 ms and 1 Gbit/s, with four machines an operator and a worker lost? Twenty-eight.
4. One machine an operator [misses the specification's 40 minutes](where-the-time-goes.md). Do four meet it in one region, with a dead disk and a worker lost? The same twenty-eight. No worker has yet failed at full size.
5. How long is a pilot between cities? Seven small machines.

[The manual](../../docs/performance.md#the-night) has the table and the machines. No machine was chosen or exchanged, and every night that we began is on this page. Up to 72 machines ran at once. We did not measure bare TCP this time. The servers' own probes gave 310 to 340 MB/s.

## The nights

| Night | Build | Seed | Seconds | Forecast, s | Cents short of OR-Tools |
|---|---|--:|--:|--:|--:|
| Near, with a dead disk at 48% and a silent machine at 63% | `2fecdd39` | 7402 | 4,081 | 3,660 | 0 |
| Two liars, who spoil from 60% on | `2fecdd39` | 7402 | 5,214 | 3,730 | 0 |
| Four machines, near, with a dead disk at 30% and a silent worker at 41% | `52956807` | 7401 | 3,339 | 1,750 | 0 |
| Four machines, far, with a worker destroyed at 50% | `2fecdd39` | 7402 | 5,010 | 4,790 | 0 |

The optima are 267,632,093,825 cents for seed 7402, and 272,610,885,587 for 7401. All four equalled their rehearsals.
Later commits changed the circuit only for up to 262,144 firms. We did not try a million firms, since the aims for 400,000 are missed.

## One machine an operator

It had 2.25e12 gates, 138,000 layers and 202,522 trips, and took **68 minutes where 4% fewer gates had taken [50.5](where-the-time-goes.md#the-night-after-them).** The descent's bytes left at 103 MB/s, for 136.
We take that to be the hosts, but did not run the earlier build on these machines, so it is not shown. The tables are made [as before](where-the-time-goes.md).

| Phase | Half done, s | All done, s | Last | Computing and sending | Computing only | Sending only | On disk | Waiting for peers | Cores: server; rest; stolen | MB/s | Disk busy |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| carry forward | 4.5 | 4.5 | 5 | 26% | 73% | 0% | 0% | 1% | 4.0; 0.4; 0.1 | 14 | 1% |
| join | 277.5 | 277.5 | 3 | 57% | 23% | 12% | 0% | 7% | 3.3; 0.9; 0.2 | 108 | 2% |
| pair netting | 291.8 | 291.9 | 5 | 70% | 18% | 9% | 0% | 3% | 3.6; 1.0; 0.3 | 112 | 2% |
| descent | 2921.9 | 2922.0 | 4 | 78% | 6% | 11% | 0% | 5% | 2.9; 1.0; 0.5 | 103 | 3% |
| settlement | 3160.1 | 3160.1 | 5 | 69% | 11% | 13% | 0% | 8% | 2.6; 1.0; 0.4 | 100 | 2% |
| splitting | 3971.7 | 3971.7 | 4 | 62% | 13% | 16% | 0% | 9% | 2.7; 0.9; 0.5 | 86 | 2% |
| rings | 3994.2 | 3994.2 | 5 | 58% | 12% | 21% | 0% | 9% | 2.1; 0.9; 0.3 | 84 | 2% |
| distribution | 4027.3 | 4027.3 | 4 | 69% | 12% | 12% | 0% | 8% | 2.8; 0.9; 0.4 | 95 | 2% |
| final check | 4061.9 | 4062.4 | 4 | 71% | 13% | 8% | 0% | 7% | 3.2; 1.0; 0.4 | 107 | 2% |

| Server | Seconds in steps | Computing and sending | Computing only | Sending only | On disk | Waiting for peers | Cores: server; rest; stolen | MB/s | Disk busy | Peak GiB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 2213 | 80% | 8% | 8% | 0% | 4% | 3.3; 1.0; 0.6 | 99 | 3% | 10.0 |
| 2 | 3951 | 70% | 8% | 14% | 0% | 8% | 2.6; 0.9; 0.6 | 99 | 2% | 11.2 |
| 3 | 1500 | 71% | 9% | 13% | 0% | 6% | 2.7; 0.9; 0.2 | 101 | 2% | 10.2 |
| 4 | 2436 | 80% | 9% | 8% | 0% | 3% | 3.4; 1.1; 0.6 | 102 | 3% | 10.6 |
| 5 | 3939 | 71% | 9% | 13% | 0% | 6% | 2.9; 1.0; 0.2 | 102 | 2% | 11.2 |
| 6 | 2440 | 71% | 9% | 13% | 0% | 7% | 2.7; 0.9; 0.6 | 95 | 3% | 10.6 |
| 7 | 3207 | 69% | 10% | 14% | 0% | 7% | 2.7; 1.0; 0.4 | 99 | 2% | 12.2 |

## Two liars

They sat in the first committee, and began to spoil after 50 minutes. In the next five minutes they ended 19 committees, and then kept a twentieth for eleven, until the honest five sat. Steps that counted took about 3,900 s. The night took **28% longer** than the one with two failures on other machines, where the aim is 7% and three minutes. An honest server peaked at 13.8 GiB, and 12.7 were forecast.

## Four machines an operator

Near, the descent took 1,859 s and the splitting 796. An iteration of 148 layers took from 1.4 s to over 4, while a member's machine used under three cores and sent 45 MB/s. So layers set the pace, and the slowest of twenty machines sets that of a layer. One worker lost 4.5 cores to its host.

- **A lost worker cost about 5 s.** Its operator stood by, since five others had all their machines.
- Late in the splitting, two committees fell behind the timetable and were replaced, with no fault of ours. The other nights had begun by then.
- A server [outgrew its forecast](the-forecast-against-real-nights.md#memory) at such a change.

**Wrong guess.** We expected about 30 minutes, since [an earlier circuit](the-last-nights.md) had taken 21.5 on four machines. More machines divide the bytes, but each is one more chance of a starved host.

Far, the join took 285 s, the descent 3,136, the sweeps 318 and the splitting 924. Its 178,672 trips need 32 minutes at the 22 ms that the servers measured, so **the aim of 30 is below this circuit's floor.** The first committee after the lost worker fell behind the timetable, and was replaced after 89 s.

## Pilots

Two fresh `market`s of 2,000 firms (seeds 7406 and 7407) took **624 and 620 s** with `969ef761`, where [773 s](where-the-time-goes.md#pilots) had been measured on other machines of the kind. Both equalled their rehearsals and OR-Tools' optimum.
Each server had 4 cores, 100 Mbit/s and 32 ms to the others, with packets of up to 60,000 bytes. In the first, the join took 23 s, the descent 399, the sweeps 54 and the splitting 116. It had 23,874 trips, and a member sent 2.7 GB and held 0.8 GiB.

## What we would try next

- **Replace a starved member sooner.** A first night's timetable is generous, so a committee kept an operator that lost two cores for most of a night, while another stood by.
- **Fewer dependent layers.** The descent has 100,000, and the splitting 22,000 for a result that no honest night has needed.
- **Machines of their own.** Only they can tell the code's share of these times from the hosts'.
