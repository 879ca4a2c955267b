# Fewer trips to open

The problem: an opening is preceded by the verification of all gates and permutations so far, which we counted as 40 round trips. That was nothing while a night had
a few dozen openings. The solver's sweeps open an Euler tour each, and every sort opens its comparisons at each level, so openings became a fifth of a sweep's layers.

| Change | Why it is sound | Saves |
|---|---|---|
| A coin and the comparison of transcripts share a trip, after a reshare to everyone | Each member sends its hash before its share of the coin, and goes on only if both succeed | A trip for each step |
| A claim shrinks by 32 and not by 16 | The error term does not depend on the number of parts | One or two steps |
| The random blinding pair is one more part of the last shrink | The old error still sits on distinct monomials | A multiplication and a merge |
| The check of the permutations runs beside the shrinks, and both verdicts are opened together | Each verdict needs only that the other's outputs are well formed | 5 trips |
| A long opening is announced from three shares, not five | Two liars among the three could compute the third share from the value | A quarter of its bytes |

An opening now takes 11 to 20 one-way trips, and 28 at worst, so `rehearse` counts 14 layers for it. [The engine's README](../../crates/mpc/README.md#the-trips-of-an-opening) has the count.
These are counts from the code. The change was not timed by itself, and **the fall from 40 to 14 is in part a more exact count**: layer counts from before and after it
should not be compared as if it were all gain.

We did not put the comparison before an *opening* into the same trip. The first honest share of an opening tells two liars the value, while they may still be
keeping another honest member waiting for its announcement. That is the attack which [the first review](../checks/protocol-review.md) found.
