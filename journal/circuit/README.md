# The circuit is a recorded graph

4 January 2027.

**The problem.** One program must run on plain bits and on shares, and must be unable to branch on a secret. It must also be shallow, since each layer of gates crosses the network.

**What we chose, and why.** Operators record gates in a graph, which is scheduled by data flow. A firm's sum then takes 52 layers, where calls one after another take 480. A handle holds no value, so there is nothing to branch on.
Only an [`Opener`](the-solvers-boundary.md) can reveal a secret, and the solver never gets one. Its [coins](the-solvers-coins.md) are a hash of the books' seeds, so liars get one draw and not 21.

| What lost | Why |
|---|---|
| Eager calls with logarithmic adders | About 80 layers, for three to four times the gates, by calculation |
| Eager calls, skewed by hand | Every chain of operations needs a routine of its own. |
| [Spinning](replaying-programs.md) while a layer waits | It can halve a bare layer, but cost a real night a tenth on busy cores. |

**Today** it stands. Its price shows in small nights: recording and compiling were [37% of a pilot's computing thread](fewer-cycles.md) before the latest savings. See [the graph](../../docs/graph.md).

## The trials

- [How the circuit is written](circuit-as-a-graph.md)
- [The solver's boundary](the-solvers-boundary.md)
- [The solver's coins](the-solvers-coins.md)
- [What a narrow layer costs](replaying-programs.md)
- [Fewer cycles around the check](fewer-cycles.md)
- [The same night for fewer gates and layers](fewer-gates.md)

Code and data: [`a-thread-for-each-busy-worker.patch`](a-thread-for-each-busy-worker.patch), [`compressing-by-bytes.patch`](compressing-by-bytes.patch), [`spinning.patch`](spinning.patch).
