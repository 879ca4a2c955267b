# The floor of a night, and what keeps us from it

**The problem.** Our aim is a night within 1.5 times the largest of its three floors. **The descent is at 1.6 to 1.8 near, and about 1.6 far.**

## The floors

They are calculated for one machine of 8 cores, and a full-size night of about 1.7e12 gates and 85,000 layers. On real machines a gate cost a member 0.16 bytes and 2.5 ns of processor, with its part of the exchanges.
Checkpoints add up to 10 GB, and the sizes for far members 4%.

| Minutes | Near: 2 ms, 300 MB/s | Far: 20 ms, 1 Gbit/s |
|---|--:|--:|
| **Bytes:** 280 and 290 GB | **16** | **39** |
| Trips, at one for each layer | 1.4 | 14 |
| Processor | 9 | 9 |
| 1.5 times the largest | 23 | 58 |

## Where we are

On five real machines, 2 to 3 ms apart, an iteration of the descent sent 395 MB in 2.1 s. That is 1.6 times its bytes at 300 MB/s, on links that carried over 400. Half an hour later it was 405 MB in 2.4 s, or 1.8 times.

We then emulated the links, with real TCP between five processes. The job had 50,000 firms and five lanes, and the schedule's sizes were an eighth of the usual. Time was stretched, five times for near and twice for far, since
the machine was crowded. So both had 60 Mbit/s, and the round trips were 12 and 42 ms. The figures are seconds for two steps of the descent, from one trial each.

| | Near | Far |
|---|--:|--:|
| Their bytes alone | 42.7 | 44.3 |
| **As it is** | **60.1** (1.41 times) | **71.8** (1.62 times) |
| 32 shuffle workers, not 12 | | 70.8 |
| And the schedule allows a long batch twice the layers | | 72.4 |
| And four times | 63.1 | |

**Bytes, trips and computing still nearly add up.** We had two guesses, and neither held.

- *Lanes wait for passes that take longer than the schedule expects.* The last two rows test that. So does the table below.
- *Lanes move in step, because the one that lags is the most urgent.* So we gave each of 20 lanes an urgency of its own, spread over one trip and over four. A far step took 39.4 and 40.1 s, against 39.7.

| At full size on five real machines, near | Seconds for each of three iterations |
|---|---|
| **As it is,** first and last | 2.5, 2.4, 2.1; 2.4, 2.4, 2.6 |
| 32 shuffle workers | 2.7, 2.6, 2.4 |
| And twice, four and eight times the layers for a long batch | 3.4, 4.6, 4.7; 3.5, 2.5, 3.0; 3.1, 4.0, 3.4 |
| 32 workers, and kings' chunks of 3,000 words | 2.8, 2.3, 3.1 |

We did keep one small change, which all these trials had, and did not time it alone: a short pass's worker no longer waits until every earlier pass has arrived.

An iteration has about 130 passes, and each needs rows from every lane. That may be what holds the lanes together. If so, only fewer bytes, or a second piece of work beside the first, will shorten a night.

[A trace](../links/keeping-the-links-busy.md) later showed that the links carry less than we assumed here, and that the first guess was half right.
