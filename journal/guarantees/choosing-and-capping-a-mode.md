# Choosing and capping a mode

A review found two faults in `until-optimal`.

**Nobody chose it.** `charter assemble --month-end` turned it on, so a charter made by the guide opened bits that depend on the books twelve
times a year, and no firm was told. Now each kind of run has its own flag, and both default to `fixed`. `charter show`, `firm init`, `firm status` and the
page say what was chosen, in one wording. Five operators can still choose it for a run that they close by hand. We did not forbid that, since any three of them can read every book anyway.

**Its cap of 200 blocks was no cap.** A chain of 600 colluding firms, added to 100 others, is never certified. It cost 120 times the gates and
182 times the layers of a fixed run, cleared not a cent more, and nobody can see whose books did it.

## The cap

A cap in minutes would let the servers' speed decide the result, and another committee could not repeat it. So it counts blocks, and is in the charter as
`max_further_blocks`. We had thought of a block as small. It has about half the gates of a whole fixed run and nearly all its layers, so the two measures disagree:
gates set the time in one region, and layers when servers are far apart.

These are from `rehearse`, with 30 invoices a firm and seed 201, as multiples of the fixed run. The cap is 200 in the upper rows.

| Economy | Blocks | Certified | Gates | Layers |
|---|---|---|---|---|
| wild, 4,000 firms | 0 | yes | 1.1 | 1.1 |
| market; regions, 4,000 | 2 | yes | 2.3; 2.2 | 3.1; 3.0 |
| market, 20,000 | 2 | yes | 2.3 | 3.1 |
| tiers; nightly; circle, 4,000 | 3 | yes | 2.8; 2.9; 2.8 | 3.9; 4.0; 4.0 |
| Sarafu, 37,677 | 3 | yes | 3.0 | 4.0 |
| deep, 4,000 | 4 | yes | 3.4 | 4.8 |
| market of 100 with a chain of 100 | 8 | yes | 5.6 | 8.3 |
| market of 4,000 with a chain or a ring of 200 | 15 | yes | 10.1 | 15.5 |
| **Cap of 4:** the chain of 100 | 4 | no | 3.3 | 4.7 |
| **Cap of 4:** the chain or ring of 200 | 4 | no | 3.5 | 5.0 |
| **Cap of 4:** the chain of 600 | 4 | no | 3.4 | 4.7 |

**Chosen: 4**, which is 3.5 times the gates and 5 times the layers. A cap of 3 holds both to about four, but loses the deep economy, and leaves four more with no block to spare.

## What the cap costs

Where there is a long chain or ring, the capped run cleared exactly what the fixed one did. That is 5.0% short of the optimum with the chain of 100, 0.29% with the chain of 200, and
0.001% with the ring. At 40,000 firms, market needed 2 blocks and nightly all 4. We did not measure 400,000 firms, where an earlier solver needed 3 to 10, so a month end of that size may well stop at the
cap, a few millionths short and not certified. A cooperative that has the time can raise the cap with `--max-blocks`.
