# Seven store, five compute

## The problem

Any two of seven servers may crash or lie, and the run must still finish, with about 10¹² AND gates in 40 minutes.
At that size the links are the limit, then the number of sequential layers, then the CPU. So the questions are how
many bits a gate costs, how many trips a layer costs, and what happens when somebody stops.

## Who computes

| | Sent for a gate | When one server pauses | When one lies |
|---|---|---|---|
| All seven, robustly (error correction on every opening) | several times more | goes on | goes on |
| All seven, with the cheap check that a two-thirds majority allows (Furukawa and Lindell, 2019) | a little less for each server | everyone waits; dropping it makes the check unsound | needs a protocol to assign blame |
| **Five, secure with abort, and checkpoints** | 1.2 bits for each of five | nothing, if it stands by; else swap it | try another five |

The first two were not built; this is the design study's reasoning, and we agree with it. What decides it is that
the third needs no blame. Five is the fewest that can multiply degree-2 shares, and one of the 21 committees is all
honest, so trying them in turn finishes. Sealed checkpoints are shares for all seven, so changing committee needs no
handover. The price is up to a segment of lost work for each failure, and that the check must work with a bare
honest majority (see [the AND check](the-and-check.md)).

## What a gate costs

**One bit, not three.** The usual protocol sends the king a degree-4 share, an element of GF(8). But the product is known to
be a bit, so each member can apply its Lagrange coefficient and project to one bit first.

**Six messages, not eight.** The design had the king answer all four: 1.6 bits a server. But a random sharing is a sum of ten
parts, one for each trio, and the correction can be added to just one of them. The two members outside that trio have a
zero share of it, and need no answer. That is 1.2 bits, and 1.226 as measured with the check. At 10¹² gates it saves each
server 50 GB, or nearly three minutes of a 300 MB/s link. We saw this while writing the gate, so the
eight-message form was never built.

It has a trap. The rule "send your share of a coin once you have received what it tests" no longer protects anything,
because two members receive nothing. One honest share reveals a coin, so a king could keep its answer back, learn the coin from an outsider, and then choose its error.
Hence the comparison of hashes is also a barrier before the first coin, and reshares inside the check answer everybody.
`no_coin_is_tossed_while_a_king_keeps_its_answer_back` pins it.

We kept the receiving trio's own keystream in the mask, though privacy would hold without it. It is one stream in ten, and
it means that the king's answer is safe to show to anybody, so a mistake about who is sent a hash cannot leak.

**Half a round trip for narrow layers.** Through a king a layer is two one-way trips. If all five send straight to the trio it is one, for twice the bits.
Both are in the code, and `Tuning::direct_words` chooses. With 20 ms round trips and layers of 6,400 gates:

| | A layer |
|---|---|
| Through a king (`DIRECT_WORDS=0`) | 20.5 ms |
| Direct | 10.4 ms |

(`cargo run --release -p gridlock-committee --example gates -- 1 100 200 20`.) The threshold is 131,072 gates. If all 20 lanes
are just under it, a layer sends 390 KB more, or 1.3 ms of a 300 MB/s link, so it pays on any network with round trips above 3 ms.
That form has since given way to [a cheaper one](../links/layers.md), whose threshold is `ONE_TRIP_WORDS` in the example.

## Keys without a dealer

One member of each trio could deal its key, but then a rolled-back honest member, shown an old key again by a lying dealer, would
reuse its masks. With a contribution from every holder, freshness needs only one's own randomness, and does not depend on
the attempt id being new. It costs the same two rounds.

## Threads

The core has no sockets or clocks, but it does block. A state machine without I/O would have been easier to simulate, and much
harder to read: the check is a dozen dependent rounds, and as straight-line code it looks like its description. Tests get
their control from the transport instead, where they can rewrite or withhold any message.
