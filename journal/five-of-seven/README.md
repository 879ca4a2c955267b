# Seven store, five compute

4 January 2027.

**The problem.** Any two of seven servers may crash or lie, and a night has about 10¹² AND gates. The links are the limit, then the number of layers, then the processors.

**What we chose, and why.** Five servers compute on Shamir shares, by a protocol that any liar can stop and none can falsify. One of the 21 committees is all honest, so trying them in turn finishes, and nobody has to prove who lied.
A member sends 1.2 bits for a gate. The gates are [checked](the-and-check.md) by a distributed proof of an inner product, which brought that to 1.226 bits, for 1.36 ns of processor time.

| What lost | Why |
|---|---|
| All seven, with error correction | It sends several times more. |
| All seven, with a cheaper check | It sends 11% less, but one pause stalls all, and going on needs proof of blame. |
| A king who answers all four | 1.6 bits a gate, against 1.2 |
| Sacrificed triples; a MAC on every wire | Six times the traffic or more; a 40-bit product for each gate |

None of those was built. Their figures are counts.

**Today** it stands. The check has moved to [a field that contains GF(8)](a-field-that-contains-gf8.md), which took it from 29% of a member's time on wide layers to 16%. There is no security proof of the whole. See [the protocol](../../docs/protocol.md).

## The trials

- [Seven store, five compute](five-compute-out-of-seven.md)
- [Checking the AND gates](the-and-check.md)
- [Sums of products](sums-of-products.md)
- [A check in a field that contains GF(8)](a-field-that-contains-gf8.md)
- [Fewer trips to open](fewer-trips-to-open.md)
