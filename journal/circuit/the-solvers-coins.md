# The solver's coins

**The problem.** Clustering needs random choices. Colluders who know them when they book can aim at them, so they must be unknown until the close.
After that they may be public, which matters for cost: an AND with a public bit is free. We also wanted to keep our best test, that a run on shares
gives the very file that `rehearse` gives.

The circuit already had a coin, for the join's fingerprints, and the solver could call it. We took that away. It cannot be biased, but a liar sees it first
and can abort, and two liars can spoil twenty committees. A prototype's worst attack beat the clustering in 3 draws of 20. With 21 draws that is 97%.
(Choosing among draws takes a prediction of the outcome, which needs the honest firms' books. But an attack may well fail or succeed on the colluders' own part of the coins.)
For the fingerprints the same trick turns 2⁻²³ into 2⁻¹⁹, so they keep it.

| Option | Draws for two liars | Cost |
|---|---|---|
| Toss in the step that needs it | 21, and each later coin can be chosen in turn | None |
| Toss once, and keep it in the cursor | 21, by aborting before the first checkpoint | None |
| Hash of the log at the close, or of the attempt's nonces | Unlimited: the last to speak grinds | None |
| Draw a secret, seal it in a checkpoint, open it once the log has that | 1 | A forced checkpoint in every run, and the circuit must know whether a checkpoint counts |
| Deal seeds, log their commitments, release them like the pad | 1 | A new stage in the replicated rules, with its own repairs |
| A threshold signature on the run's id | 1 | A key ceremony, and a pairing. Three servers know all future coins. |
| **Hash the seeds of the run's books** | **1** | 35 lines, one opening an attempt, and hashing 192 MB at 400,000 firms |

We chose the last, and built no other. All the others that work spend their effort on making a secret that outlives a committee and is fixed before it is seen.
The books' seeds are exactly that already: committed to in the log, repaired, held by whoever can compute at all. The rules did not change by a line.
[The argument](../../docs/protocol.md#the-solvers-coins) needs one honest firm in the run, and without one there is nobody to hurt.

It had a benefit that we had not looked for. A test that plays the firms knows their seeds, so it still works out the expected result *before* the run. Every test with
crashes or liars thereby checks that the coins were not steered.

Our first thought was a random field in every book, XORed in the circuit. That would have changed the book's format for the same effect.

**What changed for users.** Where several results are equally good, two demos of one economy may now differ. `rehearse` takes the seed 0 unless it is given one.
