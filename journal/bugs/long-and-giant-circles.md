# Long circles and giant circles are missed

**Fixed by [the interior-point solver](../interior-point/the-interior-point-solver.md).** The rest of this page is about the solver before it.

**Fixed for the shapes that showed it, and for five that were found later. Harder forms of those still fall short.**

**How it showed.** At `07b5525`, 13 of 15 honest shapes of 8 to 2,000 firms lost over 1%, and five lost everything. A ring of 100 firms that also owe more to a tax office cleared nothing, and one with a single debt
backwards 2%. Eighteen firms with one giant circle cleared 11%. At its default cap `until-optimal` did no better on the rings, though it said truly that it is not certified.

**Cause.** The step for rings follows only each firm's largest debts, and cannot give flow back. A descent and a flood move one arc a pass, so they do not see round a circle of more than about 60 firms, and the cells then cut it.
Under 64 firms, giant debts are clipped, and no solve in cells follows.

**Fix.** Every run ends with [pivots](../former-solvers/the-former-solver.md#pivots), in every mode, and over 128 firms the first solve keeps its circles by [splitting](../former-solvers/the-former-solver.md#splitting).
All 15 shapes then cleared 100.00% at seven sizes from 8 to 2,000 firms, on seeds that nothing was tuned on. The trusted core gains [a forest that cuts its cycles](../former-solvers/the-former-solver.md#pivots).

The hardest shape is a *band*, in which each firm on a circle owes two of the next four. Of the optimum of 2,000 such firms, these cleared:

| | |
|---|---|
| 48 pivots | 53% |
| The same after splitting | 97.6% |
| 96 pivots, on arcs within one bit of a firm's widest, within three, and then on all | 97.6 to 98.5% |
| 96 pivots that admit narrower arcs one bit at a time, which is the schedule up to 75,000 firms | 100.00%, also at 4,000 and 8,000 firms |
| The 48 pivots of a larger cooperative | 99.85% |

Floods with as many passes as firms mended little that this does not, and were left out.

They also did at 65, 128 and 129 firms, on either side of where the schedule changes.

## Three more shapes

Each figure is one run, unless it says otherwise. None of the three fixes opens anything new, and all only add to what the solves and the earlier pivots have found.

**A ring beside a chain.** Each firm of a ring owes four times as much to its neighbour in a chain that leads nowhere. At `f46d4e0f`, rings of 150 and 200 firms cleared under 6%. The descent does not see round the ring, so splitting has nothing to keep.
In the pivots every firm first follows the chain, and gains by the ring only once its creditor has left the chain too, which is one firm a pivot.

Twenty more [pivots](../former-solvers/the-former-solver.md#pivots) now look past dead ends. We chose them in a plain model, on rings of 500 firms with one of seven kinds of dead end leading out and one leading in: none, a chain, a longer one, three chains, a narrow band, a wide one, and a chain with a market.

| After the 96 pivots | Of the 49 rings, cleared |
|---|---|
| Nothing | 7 |
| 8 pivots that follow debtors | 13 |
| 8 in which the firms that many have followed gain nothing | 34 |
| Those 8, then 4 that follow debtors, then 8 that do both | 46 |

Finding those firms anew in each pivot was worse, and so was a fresh start without them. We did not peel off dead ends pass by pass, since one pair that owes each other at the far end would stop that.

**A band of giants of any size.** Each of its firms owes three of the next four between 2²⁰ and 2⁴⁰ cents, and has an ordinary debt to and from a market. With 42 + 84 firms `f46d4e0f` cleared 35%, and with 133 + 267 it cleared 61%.
The cause is the scale. The giants are most of the accounts, so the descent's steps are far above what the market's ties let through. The same band with debts of 2²⁰ cents cleared whole. Also, prices stopped at ±32, and this optimum needs them as far apart as the band is long.

The fix is three [polishes](../former-solvers/the-former-solver.md#polishes). These are the worst of two to five draws, while it was being built:

| | 126 firms | 400 firms |
|---|---|---|
| One polish, from zero prices | 94% | 77% |
| The same with prices up to ±512, and 2,700 iterations | 89% | 98% |
| Three of 540 iterations, each from the last one's prices | 99.99% | 97.5% |

A thousand more pivots in place of all solves reached 45% in the model.

**Accounts of over 2⁴⁴ cents.** Solves and pivots saw no more of an account. Pivots and polishes now see all of it, and tangles of 100 and 200 firms cleared whole.
We first let every solve see all. That also cleared smaller tangles, but 40 colluders could then coarsen the only solve of a small night so far that 20 honest firms fell from 99% to 60%. So we undid it.

`until-optimal` now first does all that the default does, unless the night is too large for three polishes. It had stopped at a settled night, and could then clear a little less.

## A ring between two bands

**How it showed.** The model that wrote the fixes above found it. One band of larger debts leads into a ring of 200 firms, and another out of it. At `15c3f5e` that cleared nothing.

**Cause.** The pivots shun one path through a band, and the firms then take the path beside it. With a band on each side, it is no help to follow the debts backwards.

**Fix.** Whatever can be reached from a dead end is a dead end too. So the number of each firm's followers is passed on along all accounts, eight times, and each firm keeps the highest. That covers the band, but not the ring that leads into it.
Every firm then takes the account that leads to the lowest number, and seven usual pivots mend the gaps. That is done once in each direction. It opens nothing new, and these firms follow only accounts that gain.

We chose it in a plain model, on 81 rings with one of nine kinds of dead end on each side. The bands were two to eight firms wide.

| Rings cleared | Of 300 firms | Of 250, beside a market and a tax office |
|---|---|---|
| Before | 52 | 50 |
| With these pivots in place of those that shun a path | 80 | 69, but seven of the 50 were lost |
| **With both** | **80** | **74** |
| With both, but three pivots to mend the gaps | 77 | 67 |

Passing on the distance from the dead end's last firm was worse than passing on the followers, and two or four passes were worse than eight.

## A ring between many bands

**How it showed.** The model that wrote the last fix found it. With four narrow bands on each side, or one that is twelve firms wide, a ring of 200 firms cleared nothing at `640f95c`.

**Cause.** The pivots keep upstream of one band, and then follow the next.

**Fix,** by a review of the solver. Dead ends are [peeled off](../former-solvers/the-former-solver.md#pivots) after all, but last, and by what is still unpaid. A largest flow leaves no circle of unpaid debts, so a pair or a market at the far end no longer stops it.
A pass moves one bit each way, so 1,024 of them take about the layers of ten pivots. Four pivots in each direction follow. They come after everything that the solver did before but its last netting, and never lower the total. Nothing new is opened.

| A ring of 200 firms, one run each | `640f95c` | With peeling |
|---|---|---|
| Between two bands that are twelve firms wide | 0.001% | 100% |
| Between four narrow bands on each side, which end in two markets | 30% | 100% |
| The same without markets, where the ring is itself a band | 99.98% | 99.98% |

## A tangle without a polish

**Open.** We tried more pivots, wider ones and a polish, each added to the schedule of `a3ab5733`. Each firm owes three others from 10 to 80 of the largest invoices, as in `so_is_a_larger_one`. The ranges are of five draws.

**The heaviest nights.** We gave 200 such firms their own solves, and then what a night of over 12.5 million accounts has: 48 pivots that see 44 bits, and no polish.
The costs are calculated by [the formula](../../docs/size-a-server.md), for `payments` with 400,000 firms and the default padding, between far servers.

| | Cleared | Million million gates | Layers | Hours |
|---|---|---|---|---|
| As it is | 39 to 42% | 11.8 | 309,000 | 7.9 |
| The pivots see whole accounts | 58 to 67% | 12.0 | 309,000 | 8.0 |
| That, and 30 more pivots | 65 to 73% | 13.4 | 359,000 | 9.0 |
| Whole accounts, and one polish | 100.00% | 18.1 | 446,000 | 12.0 |

Whole accounts alone still lose a third, and use up all the time that is left. A pivot fills only the narrowest arc of each cycle, so a larger tangle needs ever more of them.
Only the polish works, and it does not fit in eight hours. By calculation nor does one of 297 iterations without splitting, at 8.7. So none of these went in.
Such a short one might fit up to a weight of 8 million. We did not try that, or letting only the solves in cells see whole accounts.

**Under 64 firms.** The layers are counted, for 40 firms.

| Cleared | 8 firms | 40 firms | 63 firms | Layers |
|---|---|---|---|---|
| As it is | 92 to 100% | 67 to 85% | 67 to 73% | 52,000 |
| 30 more pivots | 100.00% | 92 to 99% | 84 to 89% | 78,000 |
| 72 more | 100.00% | 100.00% | 94 to 99.9% | 114,000 |
| The first polish of a larger night | 100.00% | 100.00% | 100.00% | 104,000 |
| A polish as short as the first solve | 100.00% | 100.00% | 100.00% | 77,000 |

The last row works. It is one polish after the last pivot, on whole accounts, with the first solve's schedule and no tightenings, and it made none of 162 ordinary small economies worse. It is not in the schedule. It gives every small night half as many layers again, and came too late for a hostile review, and for the fault tests, which all use small nights and have time limits.

## What is left

- **A ring between several bands that go on for over 1,024 firms on both sides.** A ring of 150 firms cleared nothing where its eight bands went on in two chains of 1,100. More passes would only raise that number, and a circle that was missed at the far end of each side stops them: a review of the fix put three rings of 100 firms in a row, with four narrow bands before, between and after them, and the middle one cleared nothing at `2b54b00`. To find every ring is to ask what can be reached in a directed graph, for which we know no method with few layers and little work. A night of a weight over 8 million has no time for any of the 36 pivots, or for peeling.
- **A longer band of giants.** With 300 + 600 firms it cleared 82%, where `f46d4e0f` cleared 25%. The prices must travel its whole length.
- **A tangle of accounts over 2⁴⁴ cents** among fewer than 64 firms has only the pivots, and one of 40 firms cleared 78%. With over 8 million accounts, the pivots too see only 44 bits. [What we tried](#a-tangle-without-a-polish).

Nights of [a weight](../measurements/quality-before-the-interior-point-solver.md#which-schedule-a-cooperative-gets) over 2 million have one polish or none. Beside a market of 400,000 firms, the first 15 shapes [cleared 99.9% or more](../measurements/quality-before-the-interior-point-solver.md#the-solver-of-640f95c). We ran none of the later ones at that size, and no night with peeling has ended on real servers.

**Tests.** In `crates/clearing/tests/clearing/shortfalls.rs`: `a_ring_whose_firms_owe_more_to_a_tax_office_is_cleared` and those after it, and `until_optimal_clears_no_less_than_the_default`.
Expected to fail are `so_is_one_between_very_long_ones`, `so_are_those_through_a_longer_one` and `so_is_a_larger_one`, and in `crates/clearing/src/run/tests.rs` `a_tangle_of_accounts_beyond_44_bits_is_cleared_in_the_heaviest_nights`.
`a_chain_of_colluders_cannot_stretch_a_run_beyond_the_cap` has gained a chain of 400 firms, since its chain of 100 is now solved before the cap.
