# The path of an exchange, and keeping the links busy

**Problem.** To hide a permutation from every two of five members, each of the ten trios must apply
one of its own. The solver does this thousands of times with nothing else to overlap, on links of
1 Gbit/s with 20 ms round trips. Done in the plain way it takes eleven serial trips, on one link at a time.

The protocol is in [docs/exchange.md](../../docs/exchange.md). Below, a *sheet* is one bit for each bit moved.

## Bytes

| Way | Sheets sent |
|---|---|
| Reshare to the whole next trio at each hop | several for each of nine hops |
| Neighbouring trios differ in one member, and only the leaver sends; a king answers everyone | 9 + 6 |
| **The same, and the king answers only its own trio** | **9 + 4** |

The last trio corrects the one summand of the random output mask that it alone holds, so the other two
need no message. The same idea took the AND gate from 8 bits to 6.

## Trips

We first took the nine hops to be serial. They are not. The three XOR shares never wait for each other,
because the stayers' pads come from keys. What counts is how often *one* share changes hands, and
three is the least possible. We searched all paths through the ten trios and all three choices of king. With three
moves a share, the busiest member sends between 3 and 5 sheets, depending on the path. The one in `path.rs` has
3 (the mean is 2.6), and nobody sends or receives two shares in one round. A pass takes five trips.

A fixed king beats a rotating one here, 3 sheets against 3⅓, because it is the member with the fewest hops to send.

**Rejected: five instances of each route, with the roles rotated**, each carrying a fifth of the
columns. That would reach 2.6, a gain of 13%. But a different order of trios is a different route, with
its own plans and tags: five times the set-up and five times 72 bytes a row. We only turn the path by one seat
from each route to the next, which is free.

## Pipelining

A table travels in passes of eight columns, four at a time. We expected that to be enough. It gained
little, because passes that start together share each link fairly, stay in step, and all want the
king's link at the same moment. So a pass now takes its first round only after the one before it.

To keep a busy test machine out of the figures, links were slowed until CPU time hardly mattered:
`cargo run --release -p gridlock-committee --example exchange -- 1048576 32 1 3 80 26`.
That is the shape of 10 million rows at 1 Gbit/s and 20 ms, four times slower. One run each, on simulated links.

| | 32 columns | Set-up of a route |
|---|---|---|
| One pass at a time | 8.18 s | 39.7 s |
| Four at a time, unordered | 7.16 s | 33.9 s |
| Ordered in every round (commit 509c0ac) | 6.22 s | 29.0 s |
| Ordered in every round but the king's | 6.32 s | 27.8 s |
| **Ordered in the first round only** | **5.66 s** | **27.0 s** |
| The busiest link alone | 3.87 s | 19.4 s |

Ordering every round made the king's round a bottleneck of its own. Three or eight passes in flight were
within 3% of four. Turning the path took two one-column parcels from 180 ms to 142 ms (`1000000 1 2 40 20 100`).
Those two comparisons used an earlier link model, in which a sender waited for the receiver's link too.

On separate machines, long tables did better in narrower passes: see [full scale](../measurements/full-scale.md).

## Flow control

A channel refuses a peer that is 16 MiB ahead, and a sheet can be larger than that. Narrowing the passes
to fit would cost more CPU the larger the run, and would stop working at some size. So receivers of large sheets
report progress, and after large passes all five report once. Small passes send nothing extra.
