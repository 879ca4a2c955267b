# One send queue for each peer, most urgent first

5 January 2027.

**The problem.** At 20 ms and 1 Gbit/s a night took 35 to 37 minutes, though its bytes needed 18. Some 50 threads had connections of their own, and TCP shared the link evenly. So all messages arrived late together.

**What we chose, and why.** All channels to a peer share one connection. The message with the longest chain of trips behind it leaves first. With cheaper openings, that took a far night from 36.5 minutes to 31.2. Nearby, some steps lost up to 15%.

| What lost | Why |
|---|---|
| [A connection for each thread](committee-transport.md), which we chose first | It won on loopback, at about 80 µs a narrow layer against 110. On far links it was a tenth slower. |
| CUBIC on links that lose packets | 63.5 s against BBR's 28.6, with 0.1% lost |
| More connections against loss | A layer waits for the one with the smallest window. |
| Spinning cores, other buffers, a probe after the last packet | [No gain on five machines](keeping-the-links-busy.md#what-did-not-help) |

**Today** the queue stands, but three details have turned. A large night has [eight connections to each peer](independent-streams.md). We first dropped the pacer, and now [pace links](pacing-every-link.md), except beside flights. And a connection has BBR [only while it loses packets](../trips/flights.md).
On rented machines the slowest host sets the pace.

## The trials

- [The committee's transport](committee-transport.md)
- [One send queue for each peer](one-send-queue.md)
- [Layers at the speed of the links](layers.md)
- [Keeping links and cores busy together](keeping-the-links-busy.md)
- [What a member does between its layers](between-the-layers.md)
- [Pacing every link](pacing-every-link.md)
- [Connections, and not independent streams](independent-streams.md)

Code and data: [`independent-streams/`](independent-streams/), [`keeping-the-links-busy/`](keeping-the-links-busy/), [`pacing-every-link/`](pacing-every-link/).
