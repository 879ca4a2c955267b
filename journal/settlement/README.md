# Sweeps balance the flow, and splitting insures it

5 January 2027.

**The problem.** The descent leaves nearly every firm a little out of balance, and a flow that is one cent out is worth nothing.

**What we chose, and why.** A *sweep* moves imbalance any distance along a forest. Fourteen took 8,100 gates an invoice, where push-relabel took 23,500.
Where sweeps fail, *splitting* keeps only the flow's circles. That is valid for any flow, but loses hundreds or thousands of times the imbalance. Both always run, so nothing shows which counted.

| What lost | Why |
|---|---|
| Push-relabel | Three times the gates, and twice the layers |
| [The spanning tree alone](balancing.md) | It left 20 to 40% of a plane's flow out of balance, since a cut has only one link. |
| Ranking firms by volume in the splitting | Colluders could [overflow its table](mirrored-lines.md#two-overflows). |
| A table that never shrinks, and so cannot overflow | About 1e12 gates at full size |

**Today** it stands. The splitting's result almost never counts, and it was a fifth of a full-size night. We looked for a design at a third of that cost and found none; [light rounds](light-rounds.md) took off 15%.
The last cycle now follows it, and [puts back its small drops](the-refill.md).
Its table is proved long enough only up to 2,048 rows. See [the settlement](../../docs/balancing.md).

## The trials

- [Sweeps in place of push-relabel](sweeps.md)
- [Balancing the interior-point method's flow](balancing.md)
- [Splitting in blocks, and choices by component](a-cheaper-splitting.md)
- [Mirrored lines, and a table that colluders cannot steer](mirrored-lines.md)
- [Cheaper insurance, and one sort](cheaper-insurance.md)
- [Light rounds of splitting](light-rounds.md)
- [The refill](the-refill.md)
- [The other misses](the-other-misses.md)

Code and data: [`cheaper-insurance/`](cheaper-insurance/), [`light-rounds/`](light-rounds/).
