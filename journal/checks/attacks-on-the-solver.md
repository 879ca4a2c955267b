# Attacks on the finished solver

**The problem.** The solver had been attacked only by its authors, whose worst night left honest firms 66%. The README said that colluders could do worse "in rare draws of the solver's coins".
So a model that had written none of it read the code, and had 45 minutes to break it.

**It broke.** Two thousand new firms leave a market nothing but pair netting, in every draw of the coins that we tried and in all three modes. We mended the first such attack, and a second was found within five minutes.
That one, `stranded-comb`, led to [a new way of finding the main cell](../former-solvers/tolls.md). This page is about the solver before that. No result was invalid, and the floor held in every run.

## The rules

Colluders are up to 2,000 new firms, or one honest firm in twenty. Among themselves they book anything. A *tie* to an honest firm is at most three times the mean invoice, and nearly all are near it or below.
Figures are what invoices between honest firms cleared in `rehearse`, over their optimum from OR-Tools without the colluders. Each is one run. The economies have seed 301 and 10,000 firms unless we say otherwise,
and the seeds of the attack and of the coins run from 1 to 6. Pair netting alone gives 2.48% on `market`, 3.11% on `nightly` and 15.3% on `regions`. On `market` at 400,000 firms it gives 0.92%.

*Before* is `8bec467` or `09a5bc1`, and *after* has the slower one-way walks of `16648c5`. To repeat an attack on fresh economies: `tools/quality.py --economies market/stranded-comb --firms 10000 --seeds 1 2 3`.

## Getting a long structure into the main cell

A cell is kept or dropped whole. So it is enough to make the first attempt fail, which a chain of 500 firms does, and to get one structure that cannot balance past [the three walks](../former-solvers/cells-as-they-were.md).
The walks ask whether a firm is tied to the market in both directions. They do not ask how much debt the ties can carry together, or whether they survive the cut.

- **`comb`** is a band of small debts. Each member owes two honest firms, who have no reason to refuse, and is owed by one colluding hub. Four honest firms owe the hub a little.
  A one-way walk took the mean over a firm's debtors, so the hub was warm after one step, and warmed 2,000 members. Yet hardly any debt can enter the band, so a shortfall must travel its whole length.
  The clustering's page had named this gap, but nobody had measured it.
- **`comb-with-tree`** has a tree in place of the hub, so that no colluder owes much more than it is owed.
- **The repair** divides a one-way step by the firm's volume on both sides, which keeps a lopsided hub cold.
- **`stranded-comb`** answers that. The hub has large debts both ways with a partner. Beside them its debts to the band are under 2⁻⁸ and weigh nothing, so it warms up as fast as any firm, while the members still feel it.
  The partner is also meant to keep the hub out of the main cell, so that the cut takes away the band's only way in. A separate chain spoils the first attempt.
  The band's debts and ties are of a few thousand cents, and honest firms owe the colluders six invoices in all.

| Attack | Economy | Before | After |
|---|---|---|---|
| `comb` | `market` | **2.48%** in 4 runs of 4, and in 3 of 3 with other widths and amounts | 99.99% in 2 of 2 |
| | The same, `until-balanced` and `until-optimal` | **2.48%**, after all four further blocks | |
| | `market`, 400,000 firms | **1.01%** | 99.97% |
| | `nightly` | **3.11%** | 97.0% |
| | `regions` | 86.4%, 91.9%, 99.4% | 94.6% |
| The same with 1,000 (`short-comb`), 500 and 200 colluders | `market` | **2.48%**, 100%, 100% | |
| `comb-with-tree` | `market` | **2.48%** in 3 of 3, and with 6, 12 and 45 branches | 99.99% or more, with each number of branches |
| | `market`, 400,000 firms | | 99.98% |
| `stranded-comb` | `market` | | **2.48%** in 6 of 6, and in 3 of 3 with other amounts |
| | The same, `until-balanced` and `until-optimal` | | **2.48%**, after all four further blocks |
| | `market`, 400,000 firms | | **1.03%**, **1.07%** |
| | `nightly` | | **3.11%** in 2 of 2 |
| | `regions` | | 98.1%, 99.5% |

The auditor would see it: every such night is reported as having fallen back. Nothing tells the cooperative who did it, and the same books work again the next night.

**What to try next.** None of this is tested. Rounding light accounts up, and not down to zero, only slows the hub. Repeating the one-way walks inside the main cell would see that the band has lost its way in.
But each filter so far has fallen to the next structure, because the cause is that one cent of imbalance anywhere discards a cell of 350,000 firms. An attempt that could keep a part of its flow, or a cut that is drawn
around the firms that were *seen* not to balance, would not have to foresee the attack.

## Changing the schedule

The schedule follows the books' public shapes, and colluders' books count. **`ballast`** is 1,010 new firms with a million debts of one cent among themselves, and no tie at all.
That moves a small cooperative onto the schedule for large ones, whose attempts are shorter. These figures are from before the repair, which also gave that schedule three more sweeps. One run of `plane:12` after it kept 95.3%.

| Economy | Alone | With ballast |
|---|---|---|
| `plane:12` | 99.98% | 84.6%, 85.4%, 95.3% |
| `river:15` | 99.87% | 94.0% |
| `line:15` | 99.97% | 99.1% |

This one is in plain sight, since the servers see each book's size. We did not try to tip a thin economy, which takes enough large books to end the small ones' majority.

## Reading other firms' debts

The first attempt starts at the scale of the largest account, and where several results are equally good, the choice depends on that scale. We gave 15 colluders 90 random debts among themselves and no tie,
beside a market of 300 firms in which three firms owe each other 1.4 × 2ᵏ cents in a circle. Then we shuffled the honest amounts, and compared the colluders' setoffs.

| k | The previous solver | This one |
|---|---|---|
| 28, 30, 32 | Differ with k, but also with the shuffle | One result for each k, the same in three shuffles |
| 34, 36, 38 | As for 32, where it clipped | One result for each k, the same in two to four shuffles. A second seed of the coins changed nothing at 34 and 36. |
| 39 | As for 32 | As for 38, where it clips |

So colluders can make a table by rehearsing at home, and read from it **the rough size of the largest debt that tightening leaves**, up to a million times the typical one. That is more than before, in range and in clarity.
It names no firm, but in a small cooperative one may guess. The first attempt would need a scale that does not depend on the books to stop it.

## What failed

| Attack | Its aim | Honest firms kept |
|---|---|---|
| `star` | To pass for the largest cell | `market` 100%, `regions` 99.94%. At 400,000 firms, with 20,000 colluders, 99.99%. |
| `ladder` | To hold back the scale and blur the flow that guides the cuts | `market` 100%, `regions` 99.99%. At 400,000 firms 99.99%. |
| `funnel` | To coarsen the main cell's scale with many ordinary ties | 100% |
| `heavy-recruits` | To be a source of heat, and slip under the rule on density | 102% |
| A comb without a hub, whose members are owed a 40th, a 100th or a 200th of the band's debts | To be just warm enough | 100% |
| A comb with a tree that is owed much, and whose branches interleave | | 100%: the first attempt balanced |
| After the repair, a hub whose debts weigh nothing, but without a partner (4 variants), or with one but without the chain | | 100%: the first attempt balanced |
| After the repair, a very heavy hub (3 variants) | To be a source of heat | 99.95% or more |
| 40 economies of 4 to 70 firms, with mutual debts from one cent to over 2⁴⁴, crossed by rings | To break the floor | It held in all |

**Our wrong guess.** When the first tree failed, we concluded that the attack needed a single hub. Four other trees then won. One failed variant says little about its family, and that goes for every row above.
