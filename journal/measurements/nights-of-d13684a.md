# The nights of d13684a

Its solver had under half of today's gates, and cleared less. [The current figures](../../docs/performance.md) are in the manual.

**For 400,000 firms and 12 million invoices, the default mode took 19 minutes on seven machines in one region. With servers 20 ms apart on 1 Gbit/s it took 36,
also with two of them failing.** Our limit was 40, and `until-balanced` took 17.

![Minutes from close to publication](nights-of-d13684a.svg)

Each figure here is **one run**. [The journal](measurements.md) has every run, also those that we stopped, and the figures of the former solver,
which took 13 to 18 minutes in one region and 37 far apart.

## Conditions

We used rented virtual machines, each with 8 AMD EPYC cores and 32 GiB, seven for each cooperative. One of the seven also played all the firms, before and after the run. They shared hosts with
others, and their traffic went through tunnels on their own cores, in packets of up to 60 KB. *Near* is round trips of about 2 ms, and at best 300 MB/s. *Far* is 20 ms, and 1 Gbit/s each way.
Such machines differ by a tenth or more from one hour to the next, so small differences mean nothing.

The invoices are the [synthetic economy](../../docs/economies.md) `market`, with seeds 701 to 704 that were never used for tuning. All firms
really sent their books and fetched their statements. The times include all set-up and checks. Every night gave the same file as `gridlock rehearse --seed`,
which evaluates the same circuit without secret sharing.

The code is `d13684a`.

## The main job

Five of the seven servers, called the committee, compute at any time. They save a checkpoint every half minute to a minute. If a member fails or lies,
another committee repeats the interval since the last checkpoint.

| Night | Minutes | Our aim | Committees replaced although no member had failed | Most sent by a server | Peak memory (aim: 12 GiB) | Share of the optimum lost |
|---|---|---|---|---|---|---|
| Near | **19.4** | 14 | 0 | 148 GB | 12.3 GiB | 5.5e-8 |
| Far | **36.2** | 33 | 0 | 156 GB | 11.8 GiB | 5.8e-7 |
| Far; after 17 minutes, one member loses its disk and another dies for good | **36.1** | 36 | 0 | 149 GB | 11.2 GiB | 1.7e-7 |
| Far, `until-balanced` | **17.0** | 18 | 0 | 76 GB | 11.4 GiB | 5.9e-8 |

The second and third nights had different machines and invoices, so their difference does not show what the failures cost. A new committee was at work 26 s after them, of which 20 went on calling the dead machine, and it repeated one interval.
The empty disk was rebuilt in 2.5 minutes while the run went on. After each night, all firms fetched their statements in under a minute.

[Two liars who play for time](../../docs/failing-servers.md#how-many-minutes) cost far more.

## The forecast

| Night | `gridlock status` before the cutoff | It took |
|---|---|---|
| Near | 20.4 minutes | 19.4 |
| Far | 42.3 | 36.2 |
| Far, with two failures | 41.1 | 36.1 |

The forecast of memory was 12.0 GiB. All are within our aim of 20%, but both far cooperatives were warned of a night over 40 minutes that did not come.
Their forecasts for the next night, which can draw on the first, were 35.5.

## Where the time goes

These are the two healthy nights, as a member logged them. [The clearing computation](../../docs/clearing.md) explains the phases.
A layer is a set of gates that need one round of messages between them, so each layer costs one or two trips across the network.

| Phase | Seconds, near | Seconds, far | AND gates, billions | Layers | Sent |
|---|---|---|---|---|---|
| Matching the two sides of each invoice | 159 | 244 | 102 | 2,772 | 17 GB |
| Netting between pairs, and long rings | 58 | 101 | 37 | 2,244 | 6 GB |
| PDHG on the whole economy, and clustering with more PDHG beside it | 434 | 799 | 381 | 22,410 | 70 GB |
| Sweeps on the whole economy | 129 | 250 | 70 | 7,541 | 13 GB |
| The rest of PDHG in the cells | 98 | 184 | 89 | 5,341 | 17 GB |
| Sweeps in the cells | 207 | 449 | 130 | 13,610 | 24 GB |
| Distribution to invoices, and the final check | 23 | 47 | 22 | 380 | 4 GB |
| Checkpoints | 34 | 70 | | | |
| Getting ready, and publishing | 20 | 27 | | | |

| For comparison | |
|---|---|
| Our plaintext solver, exact, on one core | 30 s |
| The lower bound set by bytes: 150 GB at 300 MB/s, and at 1 Gbit/s | 8 min, and 20 min |
| The lower bound set by 54,300 layers, at one trip of 1 ms each, and of 10 ms | 1 min, and 9 min |

A member used about two of its eight cores far apart. Bytes, trips and computing mostly follow one another, since the circuit seldom has [two things to do at once](../links/one-send-queue.md#what-is-left).

## The engine alone

On the former solver's circuit, far apart, a night took **36.5** minutes with the former engine (`a83f60a`), and then **31.2** on the same machines with one send queue for each peer. The busiest server sent 148 GB and 130.
That is 15% less time, where our aim was 20%. [The journal](../links/one-send-queue.md) has the steps and their times.
[Later changes](idle-links.md) took another 8 to 12% off the solver's two main kinds of step. We did not time the two gains together on one circuit.

**Links that lose packets.** 20,000 firms had 50 Mbit/s and packets of 1,500 bytes, on one machine. On clean links of 40 ms, the first 26,782 layers of a night took 30.9 minutes. On links of 5 to 40 ms that
lost 0.1% of packets they took 30.4. [We stopped both there](measurements.md#links-that-lose-packets). This needs [BBR](../../docs/size-a-server.md).

A verified AND gate costs a member 1.55 ns of CPU and 1.23 bits of traffic. An oblivious permutation of 24 million 32-bit values costs 112 to 134 ns for each value.

## The rush before the cutoff

In this test of an earlier commit (`36e59cc`), 33,312 firms on 100 one-core machines sent their books and encrypted backups, each over seven connections of its own.
The time is from when a firm was due to start until it held five receipts.

| Firms a second | Servers | Median | 99th percentile | Slowest |
|---|---|---|---|---|
| 500 | all up | 0.07 s | 0.11 s | 0.37 s |
| 500 | two down | 0.13 s | 0.32 s | 1.36 s |
| 500 | one killed after 30 s | 0.07 s | 1.12 s | 1.42 s |
| 5,000 | all up | 1.8 s | 3.1 s | 3.3 s |

Our aim of 2 s for the 99th percentile fails at 5,000 firms a second. It held at 2,000 [on a still earlier commit](measurements.md#the-cutoff-rush). Overload only slowed firms down: every one got its receipts.

## Not measured

- A night with one invoice for each pair of firms, on this code. It has 123,000 gates an invoice where `market` has 69,000, so expect about 33 minutes near and 60 far. Our aim near was 28. An earlier commit took 39.5, on busy hosts.
- A second night at this size, on this code.
- A real wide-area network, or loss at 1 Gbit/s.
- A whole night with two liars who play for time, at this size. [By calculation](../../docs/failing-servers.md#how-many-minutes) they can add half an hour once.
- A whole month end with this solver. We stopped one of 30 million invoices, near, after 10 minutes and under a tenth of its gates. On this code, expect about 50 minutes. Our aim was 40.
- Books that are *a run behind*, meaning written before their firms had entered that run's setoffs. One run behind took the former solver from 15 minutes to 21, and two would need [about 14 GiB](../join/a-second-night.md).
