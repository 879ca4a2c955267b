# The committee's transport

The shared design [came back](one-send-queue.md), with credit and priorities, once we measured on slow links.

**The problem.** Up to 20 lanes, their checkers and the exchange's couriers each talk to four peers: hundreds of MB/s in
all, and tens of thousands of layers that each wait for the one before. All five send before any receives, a peer may
pause for seconds or flood us, and a failed attempt must stop at once.

## Two designs, both built

- **Shared.** One connection each way for each peer. Senders take a lock, and a reader thread sorts what arrives into
  queues. It is commit `9697f96`.
- **Owned.** A connection for each peer *and thread*, on non-blocking sockets. A thread that must wait polls its own four,
  and decrypts whatever has come on any of them. There are no other threads.

`committee_bench`, five processes on loopback TLS, the two in turn three times. Each figure is one server's. The
machine had 32 cores and a load near 115, so elapsed times say little beyond their order.

| | Owned | Shared |
|---|---|---|
| A layer of 64 gates, elapsed | 84, 85, 74 µs | 102, 111, 151 µs |
| The same, CPU | 13, 17, 14 µs | 18, 20, 60 µs |
| A verified AND, 4 lanes of 2M gates, CPU | 1.60, 1.49, 1.49 ns | 1.58, 1.56, 1.68 ns |
| The same, 20 lanes of 262k gates, in a short run | 3.3, 2.6, 2.2 ns | 2.3, 3.4, 3.5 ns |

On wide layers there is nothing to choose. On narrow ones the owned design won every time, by one wake-up a message. It
also spreads encryption over the cores, where the shared one decrypts a peer's traffic on one, and it bounds memory
simply: a channel stops reading from a peer that is 16 MiB ahead, and TCP does the rest. In the shared design that would
block all channels behind one. So it is the owned one, at the price of some 200 handshakes for each attempt.

An asynchronous runtime was not tried. The lanes are blocking threads, so it would add the same hand-over as the shared design.

**A wrong guess.** We expected `rustls`'s copies to matter, and were ready to use its unbuffered interface. In profiles of
both gates and exchanges, encryption and the kernel's socket copies together were under 5% of the CPU. Zeroing fresh
pages was 10 to 25%.

## Stopping

Closing a socket to wake a thread would make the peers see a hang-up, and blame the wrong server. So a waiting thread
looks at a flag every 50 ms, and sockets stay open until the log has ended the attempt.

The same port serves checkpoints, results and seeds to peers, so that none of this bulk passes through the log's links.

## Against the targets

At `9ce9fc9`, on the same crowded machine (load 90 to 380), over all five servers and all runs:

| For each server | Target | Measured |
|---|---|---|
| CPU for a verified AND | 2.5 ns | 1.51 to 1.63 ns |
| The same with AVX2 only | 4 ns | 2.10 to 2.12 ns |
| Bits sent for it, TLS included | 1.7 | 1.23 |
| CPU for a verified 32-bit exchange of one slot in 24 million | 80 ns | **105 to 139 ns: missed** |
| Bits sent for it | | 64 or 96, by seat |
| CPU to set up that route, for each slot | | 840 to 1,050 ns |

The exchange spends its time moving memory (gathers, transposes, zeroing), which suffers most from neighbours. It has not
been measured on a quiet machine. [Later figures](../measurements/engine-speed.md) are lower.
