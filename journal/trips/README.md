# Spend bytes to save trips

10 January 2027.

**The problem.** A pilot of 2,000 firms at 30 ms and 100 Mbit/s took 46 minutes. For 35 of them it waited for some 145,000 one-way trips.

**What we chose, and why.** We first [counted trips](counting-trips.md), and no longer layers. [Told gates](told-gates.md) then put two layers into one trip: trips fell from 60,131 to 35,035, and a member's bytes rose from 1,625 MB to 2,406. On those links that is 376 s less waiting for 62 s more sending.
With a shorter descent and shorter passes, the pilot took [13 minutes](../measurements/a-pilot-in-13-minutes.md). [Flights](flights.md) then let its bytes and trips overlap, which took 15% off its first 30 steps. It then took [10.2 minutes](../measurements/where-the-time-goes.md#pilots) on emulated links, and 12.9 on real machines.
[Directories, and tours with one opening,](directories.md) have since taken its trips from 27,950 to 24,068.

| What lost | Why |
|---|---|
| Telling longer gates at full size | Nearby it pays 0.47 MB for a trip that is worth 0.3. |
| More lanes, to overlap bytes and trips | 36.3 and 37.6 s, against 37.2 |
| Flights in large nights | 51.4 s against 41.6, on five machines at 20 ms |
| [Sparing a member](sparing-a-slow-member.md) that is only mildly slow | It lost 8%, within the noise. |

**Today** it stands. Flights serve only far nights of fewer than five lanes. Told gates cost about an eighth on loopback, where trips are cheap. See [performance](../../docs/performance.md).

## The trials

- [Counting trips](counting-trips.md)
- [Told gates, and two layers in a trip](told-gates.md)
- [Shallow sums for short vectors](shallow-sums.md)
- [Flights: bytes and trips that overlap](flights.md)
- [A slow member hears no gates](sparing-a-slow-member.md)
- [Directories, and tours with one opening](directories.md)
- [A shorter full-size night](a-shorter-full-size-night.md)

Code and data: [`a-shorter-full-size-night/`](a-shorter-full-size-night/), [`directories/`](directories/), [`flights/`](flights/), [`near-members-ripple.patch`](near-members-ripple.patch), [`told-gates-trials.patch`](told-gates-trials.patch).
