# A full-size night and a month end of 0.3.0

10 January 2027, on `63808975`.

Each cooperative had seven virtual machines of 8 cores and 32 GiB, 3 ms apart, on shared hosts. Each night ran once, on an uneven economy that nothing was tuned on, padded to 8 slots a side.

## A night with a refresh, in which all seven were killed

388,283 firms had 12 million invoices. At 39% all seven servers were killed at once, and started again 10 s later, while 29,868 firms sent books. **It took 3,566 s, or 59.4 minutes.** It equalled its rehearsal, and OR-Tools' optimum to the cent.
All those books were saved, and the next committee sat 50 s after the kill.

| The limit | How we counted it | Minutes |
|---|---|--:|
| **Bytes** | The busiest server's 379 GB, at the 270 MB/s that bare TCP gave the slowest of five of these machines an hour later | **23** |
| Processor | 3.2 of 8 cores in use, tunnels included | 24 |
| Trips | 198,090 of 1.5 ms | 5 |

So it took 2.5 times its limit, and about the sum of all three. Columns are as in [the earlier tables](where-the-time-goes.md). Of five members, nine tenths are all five.

| Phase | Half done, s | All done, s | Computing and sending | Computing only | Sending only | On disk | Waiting for peers | Cores: server; rest; stolen | MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| join | 359.9 | 360.0 | 43% | 16% | 30% | 0% | 11% | 2.0; 0.9; 0.2 | 84 |
| pair netting | 374.6 | 374.6 | 62% | 11% | 19% | 0% | 7% | 2.7; 1.0; 0.1 | 111 |
| descent | 2601.0 | 2601.1 | 67% | 5% | 22% | 0% | 6% | 2.1; 1.1; 0.2 | 116 |
| settlement | 2847.1 | 2847.2 | 56% | 7% | 26% | 0% | 11% | 1.6; 1.0; 0.4 | 93 |
| splitting | 3432.2 | 3432.4 | 54% | 10% | 25% | 0% | 11% | 2.2; 1.0; 0.1 | 107 |
| rings | 3451.9 | 3452.0 | 45% | 7% | 34% | 0% | 14% | 1.6; 0.9; 0.1 | 97 |
| distribution | 3480.4 | 3480.5 | 61% | 15% | 15% | 0% | 9% | 2.6; 1.0; 0.1 | 121 |
| final check | 3511.6 | 3512.0 | 66% | 13% | 16% | 0% | 5% | 2.9; 1.0; 0.2 | 129 |

There is no long tail, since members move in step, and no member was starved. A server peaked at 12.4 GiB, where 13.1 were forecast. The refresh added 25 s.

**Backup and restore held.** A backup took about 110 s and 5.5 GB. Each signer of the restore on seven empty disks took 45 s. All 388,283 statements then came back the same.

## What shortens a step

On those machines, the settings of [the emulated trials](../trips/a-shorter-full-size-night.md) took turns step by step within one descent.

| Against steps with no setting | Steps each | Change in time |
|---|--:|--:|
| Each of fewer trips, a pace of 230 MB/s, twin routes and niceness, by itself | 40 | −1% to +4%, ± 3 |
| All four, as the last of six turns | 38 | −12% ± 3 |
| **All four, in turns of another order** | 46 | **−3% ± 2,** and −6% by the sum of times |

We take the second row for an effect of the order, since steps of different kinds recur. An earlier set of turns gave −7% ± 4 for pairing on the accounts, and −13% ± 7 for the pace. The later turns repeated neither.

## What the links carry

Five of those machines sent to each other at once, with BBR. [`rounds.py`](a-night-of-0.3.0/rounds.patch) plays the rounds. Each figure is from two runs of 6 to 9 s.

| Bare TCP | MB/s |
|---|--:|
| No rounds, three connections to each peer | 255 to 407 |
| The same while six of eight cores compute AES | 269 to 382 |
| One stream of rounds of 300 KiB to each peer; of 1,200; of 4,800 | 142 to 163; 155 to 160; 167 to 187 |
| **Four independent streams of 75 KiB, each on connections of its own** | **194 to 224** |
| Two such streams of 300 KiB; four | 199 to 226; 222 to 261 |
| The night | 108 to 118 |

**Busy cores do not slow these links, and larger rounds hardly fill them. Independent streams do, even with no more bytes in flight.** We did not part the streams' independence from their having more connections: that trial failed to start.

## The month end

399,277 firms had 30 million invoices. **The default charter refused their enrolment** after 242,090 firms, since it has room for 72 million slots. By the forecast's formula the padded books have 84 million. The guide calculates that such a month end fits.

With room for 90 million, all books were saved in 143 s. `status` then forecast 140 minutes and 32.0 GiB, and warned that the run would not fit. **We stopped it for time after 146 minutes, in the splitting,** with no change of committee. The join had taken 705 s, the descent 5,545 and the sweeps 640.
A member had sent 871 GB, and used 21.5 GiB at most, which was still rising. So its result and its true peak are not known.

## False words, and a tool that fails

| What happened | Cause |
|---|---|
| With no fault, at least four of the 14 servers logged "a stored book is damaged" while books came in. | By reading, `read_book` in `server/src/books/records.rs` finds no contents, the book is then written, and its second look finds a size. |
| `status` said "Run 1 is published. It took 2358.5 s" of the night of 3,566 s. | That is the time since the servers' restart. |
| `status` said "it takes five servers, and those ready are 5" while only server 5 was. | It lists ids where one expects a count. |
| One of five backups failed after 102 s with "a server is already running; stop it first". | That server restarted after the refresh. |
| After a restore, `simulate --steps send` is refused for every firm, and says nothing until all have failed. | It takes the run's number for the book's. |
