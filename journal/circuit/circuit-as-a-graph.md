# How the circuit is written

## The problem

One program must run on plain bits, for rehearsals, and on shares. It must be unable to branch on a
secret. And it must be shallow: each layer of AND gates is a round trip, so 60,000 layers between
servers 20 ms apart are 20 minutes.

Depth is where ordinary code goes wrong. A firm's sum is a tree of ripple adders, about 12 levels of
40 bits. Called one after another they take 480 layers. But bit 0 of the second level only needs bit 0 of the first,
so the tree can be done in 52. The same goes for every "add, then subtract, then compare" in the solver.

## Options

| | Depth of that sum | Gates | What the solver looks like |
|---|---|---|---|
| Eager calls on a generic backend, ripple adders | 480 | 41 a slot | plain, but generic and full of `?` |
| Eager calls, logarithmic adders | about 80 | 3 to 4 times more | the same |
| Eager calls, skewed by hand | 52 | 41 a slot | every chain of operations needs its own fused routine |
| **Record gates in a graph, schedule by data flow** | 52 | 41 a slot | plain, with operators |

Only the last was built; the others' figures are arithmetic. A test pins its depth and gates.

## What we chose

`Bits` is a handle on a node of a graph. It holds no value, so there is nothing to branch on, and the
clearing crate has no generics. The graph runs when a value must leave it (an
opening, a shuffle, the end of a step). Gates and exchanges run in [as few layers as they can](../exchanges/overlap.md). Linear gates run as late as they can,
so that a firm's value spread over its slots lives only briefly.

Three things came free. Constants fold, so adding a short number to a long one costs what it should.
Unused gates never run, so a comparison is just "subtract, and look at the sign". And `Backend` shrank to seven
methods, because everything linear is the same on one plane or three.

`Int` carries public bounds, and every operation sizes its result from them. "Nothing overflows" is
then true by construction, except at `within`, which is easy to search for.

Firms are dealt whole to *lanes*, one thread each. A lane runs a program from start to end at its own pace, so
one lane's waiting overlaps another's computing without any asynchronous code. Sums within firms
are `pext` and `pdep` on bit-planes with public masks.

Between steps, secrets live only in a vault, by name, and come out with all that was known about them forgotten.
So resuming from a checkpoint is not a second code path. A test changes backend, lane count and
randomness after every step and gets the same bytes.

## What it costs, and what we got wrong

- A node costs a few hundred nanoseconds to record and schedule. At full size that is nothing. For a
  run of 8 firms it is nearly everything: about 0.4 s in the clear.
- We first let every small rearrangement use the thread pool. On a busy machine, at 4,000 firms, about 40% of
  the samples were idle workers spinning and being switched. Small columns now stay on the calling thread.
- At first an exchange did not overlap with gates, since we took it to keep all links busy by itself. On separate
  machines it did not, and [it is now a node of the graph](../exchanges/overlap.md).
