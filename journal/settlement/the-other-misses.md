# The other misses

10 January 2027. A model repeated each known miss on the newest circuit. **Two are mended in part, three did not show again, and the others stand.**
*Model* is the solver's [port in C++](../interior-point/following-start-model.patch), with the start that follows the amounts and [the refill](the-refill.md). *Circuit* is a rehearsal.

| Miss | Now | Cause | Test |
|---|---|---|---|
| A ring between bands, of 40,000 firms, lost 62% | Model: 9 of 72 runs lose 2e-5 to 4e-5, and none more. The collapse did not show, but it had been one run in 245. | The descent leaves 4 to 16 cents, which no cycle removes. The splitting then drops up to four cents all round the ring. | None at that size, which takes a minute |
| `whirl` lost 1.01e-3 | Model: 2 of 256 lose over 1e-5, at worst 2.9e-4. Circuit: 1 of 59 lost anything, 2.7e-6. | Round sums leave the prices undetermined. In two traces some still moved by 0.4 and 0.9 in the last step, for 0.004 in a good run. The sweeps then lose about a cent for each cent of imbalance. | One draw passes. We found none that fails in the circuit. |
| Rulers cost honest firms 3% | Model: 40 runs on five draws of `tied-ruler` left them 99.66% or more. | [They find their bottleneck late](../interior-point/rulers-and-wavy-nets.md#the-cause). We did not search for the hardest draws again. | None |
| Lattices of cents lost 1.2e-4 | Circuit, with the refill and the low start: eight cubes of 13,824 firms lose under 1e-5. | Equal debts have many optima. [Perturbed gains](../interior-point/perturbed-gains.md) mended that. | Passes |
| Long circles of tiny debts go the wrong way | Circuit: not seen in 46 draws of two chains of 2,000 to 12,000 debts. One lost a cent. | By calculation the perturbations add up to a whole debt in 4% to 24% of those draws, so we expected four or five. We do not know why none did. | One with larger debts passes. |
| The splitting overflows | Circuit: twelve circles through 2,000 firms, each with eight times the flow of the last, keep **37%**. A table that never shrinks keeps all. | Each round cuts the small arcs into the one giant's path, so they climb together and meet late. We infer that. The refill now puts all of it back if the imbalance is small and the last cycle balances. | Expected to fail |
| `until-optimal` gives up on long chains | [Open, with a fix at hand](../bugs/long-circles-were-never-certified.md) | Levels were cut to 12 bits, and a wrong level moves one firm in a pass. | Two are expected to fail. |
| Colluders force pair netting, and read a bit | Circuit, with the refill and the low start: a wide ring of 20,000 still does both. | Below | Both are expected to fail. |
| The auditor's bound is loose | [Open, with a fix at hand](../bugs/the-search-loosened-the-bound.md) | The search spoiled the descent's prices. | Passes |

## Why the floor's choice stays

The promise is that no total is below pair netting. A solver that is inexact on colluders' giant pairs can keep it only by comparing totals, or by netting first. The comparison is the bit that they read, and its outcome is the forced netting.
The refill does not touch it, since the doubt is decided before the splitting.

On paper we tried to net, in doubt, only the pairs that are as large as the mean imbalance. That spares honest pairs under today's wide ring. But colluders could then leave a giant imbalance in one place and lose on smaller pairs in another.
Their whole component would take the floor, where it now loses 5%. Not built.
