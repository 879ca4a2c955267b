# Pacing every link

2027-01-10

**The problem.** The pacer was off between near servers, and below 20 MB/s. There, queues formed in the network, where urgency counts for nothing.
With the rate stated by hand, a prototype had taken 3 to 10% off two nights of 20,000 firms.

**The outcome.** The pacer now runs on every link that has been measured, and finds the rate itself. It took 4% off the descent as it was. **On the descent with told gates, which came the same day, it gains nothing that we could measure.**

All figures are three steps of `solver_bench` for 20,000 firms, on emulated links of 100 Mbit/s and 2.5 ms. The five members shared four cores of a busy machine. [A patch](pacing-every-link/trials.patch) on 023a0153 has the switches and the trace.

| Seconds, each trial | The earlier descent, 108 MB a member | At 023a0153, 216 MB |
|---|---|---|
| No pacer | 16.11, 16.22, 16.23, 15.97 | 26.62, 26.23 |
| The true rate, stated | 15.44; 15.44 with writes of 8 kB | |
| A rate that is 10% too high; 20% | 15.45; 15.50 | |
| CUBIC without a pacer; with one | 16.17; 15.24 | |
| **The measured rate,** from three quarters of the true one | **15.47, 15.64** | **26.65, 26.69** |
| The same from a sixth | 16.92, 15.80 | |
| The same with a queue of 1.5 ms, and not 4 | | 27.42 |

A step for 2,000 firms at 30 ms took 7.9 s without a pacer, and with one at any rate from 5 to 12 MB/s.

## Finding the rate

Too high a rate costs little, and too low a one a lot.

| The best of | MB/s found on a link of 12.3 | On loopback | Why not |
|---|--:|--:|---|
| Half seconds, as before | 8.8 to 12.7 | 33 to 39 | A night seldom fills one link for so long |
| Four samples of 30 ms in a row | 11.4 to 12.4 | 45 to 99 | Where processors set the pace, it finds theirs. From a start at 25 MB/s, loopback took 5.8 and 5.4 s for 4.1 |
| A second's upper quartile of trains of 256 KiB | 12.7 to 14.8 | 650 to 2,200 | Late reads count |
| **A second's median train** | **10.7 to 12.4** | **100 to 540** | From the same start, loopback took 3.7 and 3.7 s, for 3.7 and 4.1 unpaced |

**We had thought that a low rate would raise itself,** since several peers often send to one member at once. From a sixth it had only reached two thirds after 25 s, and the steps took 19.75 s.
So the pacer now holds nothing back for one second in ten. It also never starts below 8 MB/s, whatever a flood does to the probe.

## Where the rest of the time goes

We traced every packet and message, and walked back along the critical path. The floor is the mean member's messages at the link's rate.

| | The earlier descent, unpaced | Paced | At 023a0153, paced |
|---|--:|--:|--:|
| Time over that floor | 1.85 | 1.78 | 1.54 |
| Over the busiest member's | 1.70 | 1.63 | 1.45 |
| How full the mean link is | 56% | 58% | 66% |
| How full the busiest of the ten is, in windows of 10 ms | 87% | 85% | 96% |
| Of the critical path: queued in the network or in TCP | 61% | 34% | 45% |
| Queued in an outbox | 4% | 26% | 30% |
| On the wire | 23% | 24% | 15% |
| Computing and waking | 13% | 16% | 11% |

A model of the schedule had given 1.34 here, and left a fifth unexplained. Headers and acknowledgements are about 3% of it, and most of the rest is computing on the critical path.
Eleven stalls of 30 to 110 ms, with all links empty, were 6% of the time. **We took them for the recording of programs.** They were a tour's permutation networks, routed one after another, and that has been mended.

**What is left is imbalance from moment to moment.** Some link is nearly always full, while the mean one is a third empty, and no order of messages within a link helps that.
At this size a layer has few chunks to deal to the kings. Smaller chunks might spread them, and we did not try. Nor did we measure a full-size night, where processors are as near their limit as links are.
