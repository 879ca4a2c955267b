# Nominal time

**The problem.** [The first timetable](the-timetable.md) knew bytes and round trips, and not processors. So it replaced healthy committees in the join, and was patched with an allowance of four link times there.
It also had a limit for each step, learned from the best night, and an excuse for one long interval. On a first night it allowed 1.8 times a healthy night, and more in the join.
Meanwhile every step of the circuit was being rewritten, so nothing fitted to today's steps would last.

## What a step should take

We logged bytes, processor time and waiting ten times a second, at 12 million invoices, 20 ms apart on 1 Gbit/s. In seconds:

| Step | Took | Bytes | A round trip a layer | Processors | Took, over their sum | Over the longest and half the rest |
|---|---|---|---|---|---|---|
| A level of the sort | 4.3 | 2.5 | 1.7 | 1.4 | 0.8 | 1.1 |
| PDHG | 23.3 | 14.8 | 13.4 | 5.7 | 0.7 | 1.0 |
| The shuffle and its seal, for a member that sends much | 57 | 33.5 | 0.6 | 18.6 | 1.1 | 1.3 |
| The same, for one that sends little | 57 | 25.4 | 0.6 | 13.4 | 1.4 | 1.8 |
| A sweep's push, at a quarter of the size, cores and rate | 14.7 | 6.0 | 7.5 | 2.4 | 0.9 | 1.3 |

The sum is too kind to PDHG, which is most of a night, and liars get whatever is too kind. We took the second rule, with the processors counted 1.5 times since rented machines differ by that much and more.
A first night gets 1.3 times that. **We first gave it 1.2,** which was fitted to the join and PDHG. Sweeps then took 0.99 of their time, since nothing overlaps in them.

Processor time is the process's, divided by the cores. A tick in which no thread waits for a peer counts in full, which covers work on one thread and a machine that is starved.
We rejected the whole machine's idle time, because on a saturated one nobody would ever be late.

A later night gets more time for processors that are slower than on the best night, as it did for links. So its margin fell from 5 minutes to 4. A head start of 3% of the night replaces the excuse, and covers the join at any size and rate.

## The watchdog

It had been paid for the messages of the busiest channel, and liars could have it paid twenty times over by letting lanes through in turn. Counting changes of direction was no better: the shuffle has 2,400 and 29 layers.
The circuit now announces its layers as they begin, and messages earn credit only up to that count. That bounds every step without a learned limit, on a first night too.

## Mistakes

**Floods earned time without end.** A hostile review found that busy processors refilled the credit, whatever kept them busy. They now count for at most ten times what the bytes and layers need on eight cores.

**A strict run replaced the honest five, with no attack at all.** We had let a strict committee be only 5 s behind. At full size the honest five took over at the shuffle and lost 7 s there. They lost 4 s more in the sort, because the stand-bys were copying each checkpoint from them:
its levels took 7 s and not 4.3. So the tolerated lag is now 15 s always, and a member sends files only in the gaps that the circuit leaves. The tight limit had gained nothing against the worst liars, who log no checkpoint at all.

After that change the honest five took over at the shuffle of a strict full-size run and stayed. The watchdog then gave 1.74 nominal times, and now gives 1.63. By their logged work that would have left them 10 s, but one
with the fastest processors that we saw, in a seat that sends little, would have been a second short. We have not run it.

**A server believed in a link eight times too fast.** It had used up its peers' allowance for probes between runs, the measurement at the start failed, and an old figure stood. In a strict run it would have aborted every committee.
It now saves up for that measurement, tries twice, and else halves the old figure.

**Liars could lower the measured rate by a third** by downloading and sending nothing. What a server sends meanwhile now counts too.

## A pausing server

The 11% that we had reported came from the first 11 minutes of a night, against other machines. The loss does not grow with the night. At a quarter of the size, far apart, a member that paused for 2 s in every 10
was swapped out after 53 s. That cost about 18 s: the pauses, 4 s of lost work and a set-up. The slowest swap that we have seen took 89 s, in the join, and by the same count cost about 35 s.

## The forecast

It had said 56 minutes for 42, from a rate that was measured while books arrived, and 17 for 24, because it gave the processors too little. It added bytes and layers, at 0.6 of a round trip each. No sum fits
both ends: a small run needs 0.7 of a round trip for a layer, and a large one hides much of that behind its bytes. So the shorter of the two now counts by half, a layer 0.75 of a round trip, and a byte 34 ns of a core in place of 20.

| Night | Took, in minutes | The formula |
|---|---|---|
| 12 million invoices, far apart (`378a6d5`) | 42.3 | 39.5 |
| The same, `until-balanced` | 18.8 | 20.1 |
| 12 million, nearby | 24.0 | 19.9 |
| The same, one invoice a pair | 39.5 | 34.9 |
| 3 million, on two cores, 250 Mbit/s and 21 ms, with a pausing server and two machines lost | 45.0 | 41.0 |
| 60,000, on two cores and 11 ms | 9.7 | 10.8 |

**These are the nights to which it was fitted,** with their counted bytes and layers, so they are no test of it. Nearby, hosts differ by more than a fifth from hour to hour, and a first forecast cannot know that.
No healthy committee was replaced in the last two. The members of a full-size run peaked at 12.2 to 12.6 GiB, for a forecast of 12.0.
