# A comb beside groups of giants takes much of a later night's clearing

**Fixed by [the interior-point solver](../interior-point/the-interior-point-solver.md).** The rest of this page is about the solver before it.

**Open in nights that have no time for a polish, which includes a market of 400,000 firms. Another form of it also wins, narrowly, against polishes.**

**How it showed.** This attack was written against the solver with splitting and pivots, by a model that had not written that. It is `comb-beside-giants` in `tools/attacks.py`, and has three parts.

- Groups of five colluders, tied to nobody, owe each other over 2⁴³ cents.
- A *comb* of 1,000: a band of small debts, whose members owe honest firms and are owed by one hub.
- A chain of 300 that leads nowhere. Every honest firm owes its head an ordinary debt, as it might a utility.

These are the honest firms' setoffs over their optimum without the colluders, at `f46d4e0f`. Unless it says otherwise the economy is `nightly`, in which little can be cleared, and a figure is one run.

| Colluders | Honest firms | They keep |
|---|---|---|
| All three parts, with twice as many giants as honest firms | 1,000 | **35 to 91%,** and under 80% in four runs of eight |
| The same | 4,000 | **75%** |
| With only 300 giants | 1,000 | **69%** |
| With no giants | 1,000 | 87% |
| Giants and the chain, without the comb | 1,000 | 100% |
| Giants and the comb, without the chain | 4,000 | **76%,** and 94% of a `market` |
| 2,000 colluders in all, whose comb has 4 or 10 times the ties, with the 48 pivots of a large night | 10,000 | 92%, 97% |

So it takes about as many colluders as honest firms to get under 80%. It was not tried at 400,000 firms.

**Cause,** as far as those runs show it. The giants make the first solve too coarse for the market. Being in small groups, they leave the market the largest cell, whose solves follow the first one's flow.
The comb keeps the market from balancing, and splitting drops a path for each cent of imbalance, which is much beside so small an optimum. The pivots follow the chain.

**What did not win.** One swarm of giants that outnumbers the honest firms, alone or with dense bands, recruits, or layers of ever larger debts; giants that owe each other equal sums; and a majority with debts of a cent. In some 20 runs at 1,000 and 4,000 firms they left 98% or more.
Among 30 honest firms, where there is only one solve, 30 giants left 94%.

**Fix, in part.** With the three [polishes](../former-solvers/the-former-solver.md#polishes) that came later, the eight draws of the first row left 98.6% or more, and the second row 98%.
But with `drawn-long` in place of the comb, and 5,100 colluders, two draws of four still left 1,000 honest firms **76%** and **77%**. The test does not show that form.

On a build just before those were finished, we forced the schedules of heavier nights. With one polish the worst draw left 82%, and the second row 94%. With none, two like economies left 46% and 75%, as before.
A market of 400,000 firms has none, since its night must fit in eight hours. But few colluders do little there: 4,300 left 40,000 honest firms 96% on that schedule.

**Test.** `a_comb_beside_groups_of_giants_leaves_honest_firms_four_fifths`, in `crates/clearing/src/run/colluders.rs`, is expected to fail. It forces the schedule of a market of 400,000 firms on 1,000 honest ones.
