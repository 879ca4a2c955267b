# Colluders read the typical debt from their own setoffs

**Closed for the typical and the largest debt. Closed for colluders who trade with nobody else. Open for one bit a night, about the total of those they are connected to.**

## Why the last bit stays

The bit comes from the promise that no total is below pair netting's. Say the solver leaves some colluders *d* cents below their own pairs, and the firms that they trade with *h* cents above theirs.
If *h* < *d*, the promise makes the run change its result. To hide whether that is so, the colluders' setoffs must be changed in the same way when *h* ≥ *d*, while the others keep theirs. That needs one of these:

| Way | Why not |
|---|---|
| No solver error, so that *d* is 0 | We know no exact method with a fixed schedule of this length. |
| Always take the pairs first, and solve the rest | Every ordinary night [loses 1.3 to 11%](../guarantees/the-floor.md#with-the-interior-point-solver). |
| Always take the pairs above a fixed size first | That closes the probe below, but not the bit: colluders who make the sweeps fail can lose as much as they like on smaller pairs. Honest firms who trade both ways in large sums lost 9 to 15% by it. |
| Choose for each component of the *changed* accounts, and not of all debts | That parts colluders who have one tie. A circle of one cent through an honest firm joins them again. |
| Part the two at their small accounts | Then neither part balances. Making them balance is a second settlement, which can fail and needs the same comparison after it. Colluders can also step their sizes down gradually. |
| Blur the threshold by secret noise | It must still be at least *d*. Noise of a factor *k* only makes the answer coarser, and lets colluders force pair netting with a *k*th of the loss. |
| Give up the promise | A night could then serve two firms worse than a telephone call. |

This is an argument over the ways that we could think of, and no proof. An exact solver would also [show colluders something](setoffs-show-debts-between-others.md) of the firms that they trade with.

## With the longer descent

The old probe read nothing in eight draws, since the solver had become exact on its giant pairs. That closed nothing: [one ring that nearly ties with its pairs](near-ties-forced-the-floor.md) reads the bit, and both tests now use that.

We then tried two ways to close it, in the circuit. A ring of 1,001 colluders and a triangle stood beside 3,000 honest invoices, all of one cent or all of the largest amount.

| Pairs that are netted for certain | A ring of giant debts | One of just under 2²² cents |
|---|---|---|
| The large ones, if in doubt, as now | Reads the bit | Reads it |
| The large ones, always | Reads nothing | **Reads it,** from the last comparison with the floor |
| All, always | Reads nothing | Reads nothing |

Only the last closes both, and netting all pairs so cost an honest `regions` 10.9%. A wrong answer every night is worse than this bit, so we took neither.
What is left to try is to split the *difference* from the floor into circles, and keep those that gain. That compares no totals. But every night would then depend on a second splitting, whose netting mixes circles of different gains.

## With finer gains

We tried the table's first way, and made the descent [all but exact on near ties](near-ties-forced-the-floor.md#the-fix). A ring of 1,001 colluders now reads nothing with 1 or 16 of the largest invoices a debt, and neither does one of 4,001 with 4.
But 1,001 with 64 read the bit, as do 4,001 with 16 and 201 with 512. Those debts are beyond the greatest weight. So this probe takes some tens of thousands of invoices where it took 1,500, and the bit stays.
A seventh bit for weights should close that probe, but not one that leaves giant debts out of balance. [A cap on accounts](../guarantees/a-cap-on-accounts.md) has closed it since, and the bit now takes thousands of colluders.

## Choices by component

The floor, its doubt and the splitting's result are now chosen [for each connected component](../settlement/a-cheaper-splitting.md#choices-by-component). So the probe below needs a confirmed invoice with an honest firm.
One cent is enough. `colluders_learn_nothing_of_how_much_the_others_clear` passes.

## With the interior-point solver

The descent's unit is public, and it treats unconnected firms apart. The sweeps' mean imbalance, the choice of the splitting's result and the floor are still for the whole economy.

**What no longer shows.** We gave colluders who trade with nobody else 22 probes: tangles, lattices and bands of 6 to 1,600 firms, with debts from 1 cent to 10¹², beside markets, planes and supply chains.
We scaled the others' debts in four or six steps, over a range of at least 2¹⁸. No setoff of any colluder changed by a cent. That is no proof: the mean imbalance does enter their sweeps.

**What shows.** Three colluders owe each other 2²⁶ cents in a triangle, with one debt back. A run clears the triangle, unless it [nets large pairs for certain](../guarantees/the-floor.md). It does that if its lead over pair netting is in doubt.
Another 3,000 book giant pairs, on which the solver loses about 5e-9. So the three see whether the others' lead is more than that loss. Beside a market of 300 firms, the answer turned between 4 and 16 times its usual amounts.
Any rule that keeps the floor by comparing totals has such a bit. We did not try to close it.

**Tests,** in `crates/clearing/tests/clearing/quality.rs`. `a_tangle_of_outliers_tells_its_makers_nothing_of_the_typical_account` passes.

## With the solver before it

**How it shows.** Six colluders who trade with nobody else book a tangle of giant debts. Their own setoffs then depend on the size of the typical account in the whole cooperative, to a power of two.
Other probes show [the range of the largest debt](../former-solvers/tolls.md#the-scale-and-what-it-shows). No firm is named by this.

**Cause.** The first solve has one scale for everybody, and clips giants at a multiple of the typical account. Whatever a run leaves uncleared, or picks among equally good results, can show that scale.

**What was tried.** The first unit follows the largest account in only five steps. The pivots now clear such a tangle whole, so its *total* shows nothing. But where several results are the largest, the one that is chosen still follows the scale.
The leak ends only if ties are broken by coins, for example by last pivots under small random costs, which make the optimum unique.
We tried that in a plain model of the pivots. It started from two optimal flows of a tangle in which each firm owes about four others, and we counted in how many of 20 draws they became the same.

| Firms in the tangle | No such pivots | 8 | 24 | 48 |
|---|---|---|---|---|
| 6 | 7 | 20 | 20 | 20 |
| 12 | 2 | 19 | 20 | 20 |
| 24 | 0 | 4 | 19 | 20 |
| 48 | 0 | 2 | 16 | 20 |

So a larger tangle needs more pivots, and any fixed number only raises the number of colluders that the probe takes. They can also read the scale from a shape that is cleared only in part. We did not put it into the circuit.
One scale for each connected component would fall to a tie of one cent. What is left to try is a solve whose scales are all public, which needs a descent for every 20 bits of an amount.

The polishes add scales of their own, which follow the typical flow through a firm. We have not probed them.

**After a subtree's sums were widened,** the probe with one tie read nothing in eight variants, since the solver had become exact on its giant pairs. Of twenty larger variants one reads the total, and both tests now use that one.
