# One send queue for each peer

**The problem.** With servers 20 ms apart on 1 Gbit/s, a night took 35 to 37 minutes, though its bytes need 18. Each of some 50 threads had
[its own connections](committee-transport.md), and TCP shared the link evenly among them. So all lanes' messages arrived at the same late moment, the lanes
stayed in step, and the time for bytes was added to the time for trips. That is why no earlier tuning helped.

We knew from a model that played the scheduler's trace of a whole night on ideal links. Each row adds one cause, so the split depends on the order.

| Minutes, far apart | |
|---|---|
| Bytes, evenly spread | 18.4 |
| Uneven links: a lone pass uses three of five | 3.1 |
| Round trips that nothing hides | 4.7 |
| Processor and link taking turns | 1.6 |
| Connections sharing the link evenly | 4.1 |
| Not in the model: TCP's windows, changes of committee, hosts | about 5 |

The best schedule that the model found for five servers took 23 minutes. A prototype without TLS, which was told the link's rate, gained 13 to 21% on emulated links at an eighth of the size.

## Two designs, both built

Both put all channels to a peer on one connection, give each channel credit, and send first the message with the longest chain of trips behind it.
The chains come from one backward pass over a program (`circuit/src/urgency.rs`).

- **Paced** (`58672a5`). One queue and one thread for all four peers. It finds the link's rate from acknowledgements of its own, as BBR does, and sends just under it,
  so that a queue forms only where it can be reordered. It can spread a peer's messages over several connections.
- **Unpaced** (`76d66b8`). One queue for each peer. `TCP_NOTSENT_LOWAT` keeps the kernel from taking much more than it can send, and TCP sets the pace.

The figures are seconds for real steps of the solver (`solver_bench`) on five rented machines, each trial in full. *Far* is 400,000 firms, 20 ms and 1 Gbit/s.
The hosts withheld a tenth to a fifth as much processor time as we used, so differences under 5% mean nothing.

| Far | A step of PDHG | A flood |
|---|---|---|
| Paced, BBR | 15.3, 14.9 | 14.9, 14.0 |
| The same, with the pacer switched off | 16.2, 15.3 | 14.6, 14.6 |
| Unpaced, BBR | 15.3, 15.7, 16.0, 14.8 | 14.4, 14.1, 14.3, 14.2 |
| Unpaced, CUBIC | 16.4 | 13.8 |
| A connection for each thread, in turn with the third row | 18.0, 17.3, 17.0 | 16.6, 15.6, 15.0 |

**We kept the unpaced one.** The pacer is worth 3% at most, and takes 300 more lines, and a liar's acknowledgements feed it. Acknowledgements also come in bunches, so in one trace it
sent at 1.4 Gbit/s on a link of 1. Stating the true rate did no better. Against the commit before, PDHG gained 11% and a flood 10%.

**Nearby it loses up to 15%,** also in [real nights](../measurements/measurements.md#at-378a6d5). There a step of PDHG took 8.8, 9.1, 8.7 and 9.4 s against 9.4 and 9.0, but a flood took 7.2, 8.5, 7.2 and 7.4 against 6.2 and 6.4. Four connections, fewer workers,
CUBIC and a lower priority for the checkers did not mend that. We suspect the second wake-up for each message, which is what [the first comparison](committee-transport.md) found too.

## Loss

Here 50,000 firms had 125 Mbit/s, and segments of 1,460 bytes. *Lossy* links were 5 to 40 ms long, and lost 0.1% of packets each way.

| | A step of PDHG | A flood |
|---|---|---|
| Clean, 40 ms: CUBIC | 27.5 | 18.2 |
| Clean, 40 ms: CUBIC, 4 connections | 27.8 | 29.0 |
| Clean, 40 ms: BBR | 27.5 | 21.2 |
| Lossy: CUBIC | **63.5** | **39.7** |
| Lossy: CUBIC, 24 connections | 38.4 | 41.8 |
| Lossy: BBR, 3 connections | 32.1 | 22.6 |
| Lossy: **BBR** | **28.6** | **21.0** |
| Lossy: a connection for each thread, CUBIC | | 30.9, 30.6 |

So a committee now asks for BBR, where it used to ask for CUBIC. BBR [spreads out a burst](../measurements/full-scale.md), which costs a flood up to a sixth on clean links, but CUBIC is not safe on real ones.
**More connections were our first guess against loss, and made it worse.** A layer waits for its last message, so it goes at the pace of the connection with the smallest window, and we saw one with a threshold of 7 packets.
At 1 Gbit/s the same share of loss is eight times as many losses a second, each of which holds up all channels to that peer for a round trip. Our machines cannot carry that in small packets, so it is not measured.

## Sizes

| Change | Effect | Kept |
|---|---|---|
| Batches of two columns and not four, on 12 workers and not 4 | PDHG far: 15.8 against 16.4, means of six. Lossy, against eight columns: 24.2 against 28.6 | Yes |
| Batches of one column | 15.2, and a quarter more CPU | No |
| Passes ordered by urgency, in place of a token that they handed on | With all the rest, a route's set-up far: 5.1 to 5.9 s against 5.9 to 6.7 | Yes |
| One trip for layers of up to 8,192 words, and not 20,480 | 11% fewer bytes. 4,096 and 12,288 took the same time. | Yes |
| Different kings for a route and its inverse | None | No |
| 40 s between the first committee's checkpoints, and not 20 | They were 6.6% of a far night | Yes |

Twelve passes over 25 million rows would hold 2 GB more than four, so the larger a pass is, the fewer workers take it.

## What review found

A liar could grant credit for messages that it had never read, stop reading, and keep feeding us. Our queue for it would then have grown by a gigabyte in one set-up,
where TCP used to block us. Credit for more than has left the queue now ends the attempt.

## A whole night

On the former solver's circuit and the same machines, a far night took 36.5 minutes before and 31.2 after, once each. That includes [cheaper openings](../five-of-seven/fewer-trips-to-open.md) and one route for both ways.
PDHG went from 866 s to 697, push-relabel from 822 to 764, the join from 271 to 249, and checkpoints from 122 to 64. Our aim was 29.2.
Lossy links took 0.99 times as long as clean ones over the first 51 minutes of a night. On both, the log once stalled for some seconds while all books were sent at once.

## What is left

In a trace of PDHG the link is full during the exchanges and the wide layers. Then comes a second of narrow layers, in which it is under half used, out of 3.2 s.
A pass of a flood takes 260 ms: about 110 for its ten or eleven trips, 75 for bytes and 60 for permuting, one after the other. No order of messages hides those, since nothing else is ready to be sent.
The old solver's push-relabel was all of that kind, and gained nothing (15.7 to 17.1 s against 15.7 to 16.2). What would help is a circuit with two independent things to do. [A closer trace](../measurements/idle-links.md) found one.

We did not build work by day (the model gains 16%, for 30 GB a server and shapes fixed hours early), nor lanes on all seven servers (20%, on healthy nights alone, and not proved private).
