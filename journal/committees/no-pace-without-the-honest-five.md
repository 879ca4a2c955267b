# Only the honest five know the pace

2027-01-10

**The problem.** Two liars added 82% to a full-size first night, and 31% to a later one by the model. They could make a small first night several times as long. The aim was 7% and three minutes on any night,
8 s for a crash or a freeze, and half the lines of code. **We met none of those at full size.** Small first nights gained most.

Liars take time in two ways: they are as slow as the timetable allows, and they spoil committees. [The lot](committees-by-lot.md) is about how many they spoil.

## A rehearsal does not predict a night

The plan was that each of the 21 committees should run some seconds of the circuit on zeros before the cutoff. The best time would be a real pace, and no night a first one. That needs a prediction within 5%.

We gave it the best case. From the logs of healthy nights we took every stretch of 20 s, by the same five servers in the same hour, and scaled it to the whole by the *floors*: bytes at the measured rate, counted trips, and processor time.

| Night | Stretches that predict it within 5% | Nine in ten are off by |
|---|--:|--:|
| 2,000 firms, 1 Gbit/s and 3 ms, on one busy machine | 89% | −8 to +4% |
| 6,000 firms, 200 Mbit/s and 3 ms, on the same | 79% | −7 to +6% |
| 2,000 firms, 100 Mbit/s and 30 ms, on the same | 53% | −8 to +16% |
| The first 34 minutes of 400,000 firms, on rented machines of eight cores | **27%** | **−17 to +49%** |

On the rented machines, levels of the join's sort with the same bytes and layers took 4.1 to 7.0 s. The best of 21 rehearsals would be at the quick end of that. In the model, a timetable that is 15% too quick
costs a healthy night 11%, in 35 changes. And a run that operators close on request has no time before its cutoff, so the present timetable would have to stay. We did not build it.

## Nor does anything else, for nothing

Liars who are slow from the first step look like slow machines, in all twenty of their committees. Only real steps by the honest five tell the two apart, and those are any one of 21.
So a rule either gives liars all the room that healthy machines may need, or seats every committee. We played both through the real rules, on the model's full-size first night:

| A first night gets | Healthy, in seconds | The same if 30% slower for no visible reason, over 1.3 | Liars add, on average and at worst |
|---|--:|--:|--:|
| **The present timetable** | **1,939** | **1,934** | **981 and 1,157** |
| 1.2 times its floors | 1,939 | 2,083 | 485 and 613 |
| 0.8 times, so that all 21 sit and the quickest stays | 2,086 | 2,107 | 389 and 544 |

The second row looked like a bargain. But on the rented machines a healthy join took 1.25 times its floors, and the descent 1.10. Five percent of the packets were sent again, and hosts took up to 2.5 cores away in bursts.
By replay, those 34 minutes fell at most 29 s behind the present timetable, and would have fallen 57 s behind the second row's. That is about the whole reserve. The present one gave them only 1.21 times what they took.
So healthy first nights would often pay the 7.5% of the third row, and they are far more common than liars. Even that row misses the aim of 316 s. Large nights keep their timetable.

| Also considered | Why not |
|---|---|
| Let the honest three reckon what the time would be without two suspects | Three are quicker than five by a factor that only the five know |
| Follow the waits back along the longest chain | A liar can say that it waited for any honest message that had just come. Refuting that needs the circuit's dependences, message by message |
| Sample the committees in the join, where a change is cheap | Its pace says little of the descent's: 1.24 times the floors against 0.85, between cities |
| Give a committee its time by the least of five reports, and not the middle | One quick machine would make the other four late |

## What we built

**Small first nights are held to their floors.** Their timetable gave each layer a round trip of 12.5 ms at least. But a layer now takes 0.94 one-way trips, and the circuit counts those as it runs. So saved work gets 1.5 times the sum of its floors at most.

| Healthy night | It took, over its floors | Its timetable over that time, before | Now | Most of the reserve that it would use, of 30 s |
|---|--:|--:|--:|--:|
| 2,000 firms at 3 ms | 0.77 | 3.80 | 1.95 | 0 |
| 6,000 firms at 3 ms | 0.70 | 2.48 | 2.13 | 0.1 |
| 2,000 firms at 30 ms | 0.88 | 1.93 | 1.70 | 0.8 |

Those are replays of logs, with the night's mean of trips a layer and each member's own round trip. A factor of 1.2 would have used 1.8 s. We left the room, since the rented machines needed it.
The cap does not apply from 10 GB a member. On those machines it would have changed next to nothing.

A trip counts with the slowest link of the best committee on hand, so nobody is late for distance. **We first took that figure as the log had it.** All committees under 8 ms are equal there, so liars nearby could have reported 7.9. It is now bounded by twice a member's own.

**Patience ends with the first abort that names nobody.** Unsaved work of a small first night had 2.5 times its timetable, so that a starved machine would hand over and lose nothing. Liars took that with each committee.
It returns once all committees on hand have failed.

**Without patience, work earns no time while a seal is overdue.** Liars held back their part in a checkpoint while the circuit did the next interval, and threw away both. A seal now has seven times its link time and 20 round trips.
Most seals took 0.03 to 0.5 s nearby, and 0.2 to 1.9 s between cities. The slowest on the rented machines took 7.0 s for 242 MB, and would have been up to 2 s overdue.

None of the three changes the log's rules, or what is opened. They change what a member reports as an interval's time, and when it gives up.

| What two liars add in the model, in seconds, as the mean of 42 nights | Full size, first | Later | Pilot between cities, first | Later | Pilot nearby, first | Later |
|---|--:|--:|--:|--:|--:|--:|
| The night without them | 1,939 | | 779 | | 166 | |
| Before | 1,169 | 572 | 1,315 | 313 | 1,577 | 228 |
| The lot alone | 1,028 | 431 | 1,058 | 228 | 1,182 | 161 |
| The floors alone | 1,169 | 572 | 1,034 | 313 | 1,251 | 228 |
| The end of patience alone | 1,169 | 572 | 941 | 313 | 971 | 228 |
| The overdue seal alone | 1,095 | 498 | 1,127 | 281 | 1,141 | 180 |
| **All four** | **981** | **385** | **500** | **208** | **314** | **131** |
| The worst of those nights | 1,157 | 525 | 627 | 296 | 414 | 190 |
| The aim | 316 | 316 | 235 | 235 | 192 | 192 |

The model does not know that a member lets no work get more than 30 s ahead, so it overstates patient committees on a pilot's first night. [The patch](no-pace-without-the-honest-five.patch) has the switches for these tables.

**The price.** A pilot's first night between cities that is half again as slow, for no visible reason, now goes through all committees and takes 8.6% longer. Before, it had to be twice as slow.

**On seven real processes,** two liars who play for time made a first night of 100 firms last **720 s before and 378 s after,** with 20 and 16 committees spoilt. Healthy nights beside them took 64 and 50 s, with no change of committee.
That is one night each, on four cores of a machine with a load of 60 to 190. There a member that waits still collects time in the kernel's queues, which counts as processor time, so the floors were several times a healthy night's.

```sh
cargo bench -p gridlock-adversary --bench faults --profile dev -- --firms 100 all-well for-time
```

### What failed

- **Patience for large first nights,** so that slow healthy committees would lose no interval. Aborts are what loosens the timetable quickly, so machines of half the speed took 34 changes for 21. And liars beside slow honest servers used it to hold a run up for two hours, which an existing test found.
- **Sealing in the foreground after an abort** was rejected by calculation. It saves about one interval for each spoilt committee, and costs the honest five about 4% for the rest of the night. If it ends after a while, liars wait for that.

## A crash or a freeze

At full size the grace, the selection and the set-up [take 8.8 s](cheap-takeovers.md#a-dead-member-at-full-size) with no work lost. [Longer intervals](../checkpoints/paying-for-checkpoints.md) lose 7 s on average, and save 70 s on every night, so we kept them.

On the rented machines at full size, a member that lost its disk cost about 23 s, and one whose machine vanished 21 s. Of those, 10 and 14 s were lost work.

We had planned that the successor should connect and agree on keys ahead. We killed two members of a pilot at 30 ms and 100 Mbit/s:

| Seconds | Work lost | Until the next committee was selected | Connecting | Keys and coins |
|---|--:|--:|--:|--:|
| The first | 4.0 | 0.9 | 0.1 | 0.2 |
| The second | 2.8 | 1.5 | 0.1 | 0.2 |

So that would gain 0.3 s between cities, and less nearby. What costs at full size is the graph's route, which lives in a committee's keys. It takes three successors to be ready for the loss of any one member. Each would need a route before any checkpoint is its own,
and an attempt is now bound to the checkpoint that it starts from. We did not build that.

## The lines

Every start applies the log again, and servers under a charter of version 3 must count as 3c86571f does. So the waste, the evidence and the record of nights must stay as they are, whatever decides under version 4.
A new rule in the log could only stand beside them. This work added about 200 lines.

## What might work

1. **Measure the links as the night uses them.** The time for which a member has bytes waiting for three peers is a floor that liars cannot raise by being slow. It would follow a link that swings between 110 and 300 MB/s, which a probe at the start cannot. A large night might then bear 1.2 times its floors.
2. **Shorter steps in the join.** Liars spoil the longest step, and the model's are all alike.
3. **Failures that name a pair** would leave five committees of the twenty. That needs an audit of gates, of passes and of delays.
