# The schedule: two cuts, and where the minutes go

**The problem.** A first attempt on the whole economy fails wherever debt must travel far. A model with one further attempt, in [cells](failures-stay-local.md), kept 85 to 93% on
planes, and 49% on a plane of 400,000 firms, because whole cells failed. We wanted 90% everywhere, inside 76,000 ANDs an invoice and 65,000 layers.

Figures marked *model* are from a plaintext model of the circuit, and the others from `gridlock rehearse`. All are single runs on the seeds that we tuned on.
[How much it clears](../../docs/quality.md) has the result on fresh ones.

## Why the first attempt fails

We expected a few stuck firms. In fact PDHG leaves little imbalance, 1e-4 to 1e-3 of the flow, but nearly all of it is smooth: one half of a region has a surplus and the other a shortfall.
A sweep carries that along a few paths, each about one account wide, and removes some 40% of it. Once surplus and shortfall are further apart than a flood reaches, nothing moves at all.

So we tried to make the sweeps stronger (model). None of it saved more than about one sweep in eight.

| Idea | Outcome |
|---|---|
| Exact sums up the forest, in place of three looks | The first sweep no longer triples the imbalance, and the eighth leaves a quarter as much |
| Floods of 200 passes in cells; wider trees in the first sweeps; more two-way sweeps | No gain; no gain; worse |
| A last epoch that only projects onto the circulations | Worse. A wave crosses a cell of 4,000 firms in no less than 30 iterations. |
| Starting a cell from the first attempt's flow and prices; capping its capacities by that flow | No gain; worse |
| An evolution strategy on the short table | The score was flat after a few generations. We kept its result. |
| On paper: keep the flow across borders, and balance the contracted graph of cells | Every cell must then succeed, so failure is no longer local |

## What worked: start from a valid flow, and cut twice

An attempt that may only add to the flow cannot undo what a cut did. One that starts from a valid flow, freezes the accounts between cells and may lower the others is a step of
block coordinate ascent. A second cut, which weighs the first one's borders 8 times as much, then lies elsewhere. It wins back most of the loss, and gives a cell that failed a second chance.

| Per cent of the optimum (model, first attempt discarded) | line | river | plane, 12 invoices a firm | grid | plane, 3 a firm |
|---|---|---|---|---|---|
| One cut; 147 iterations, 12 sweeps | 97.8 | 90.1 | | 95.9 | 84.5 |
| One cut; 72 iterations, 8 sweeps | 97.7 | 83.5 | 73.1 | 95.8 | 84.2 |
| **Two such cuts** | 100.0 | 98.6 | 97.0 | 98.6 | 92.2 |
| The same, with cells sealed at a ratio of 5 in place of 12 | 99.8 | 99.8 | 97.1 | 94.8 | 77.1 |

## Fitting it into a far night

Measurements with servers 20 ms apart gave 0.29 minutes for 1,000 ANDs an invoice and 0.27 for 1,000 layers. To leave room for two crashes, the sum had to be under 34.5,
which is less than the budget above. Minutes are scaled from smaller economies. `plane` has 40,000 firms and the others 10,000.

| After the first attempt | Minutes | plane | river | regions, under attack |
|---|---|---|---|---|
| Two equal attempts of 60 iterations and 8 sweeps, sealed at 6.7 (`833fade`; counted at full size) | 39.2 | 96.7 | 99.0 | |
| 60 and 8, then 45 and 5, sealed at 5.7 | 35.6 | 95.1 | | 91.5 |
| One attempt of 90 and 13, sealed at 12 | 33 | 88.0 | 96.7 | 99.8 |
| **60 and 10 sealed at 12, then 30 and 4 in very small cells** | 34 | 95.1 | 95.0 | 98.0 |

Small cells suit planes, but they also seal a region's towns, and then the search finds no core. So the first cut is coarse and the second fine.
**This trades value for minutes:** up to four points on planes and rivers, and a large cooperative's core has one attempt in cells where a smaller one has two.

One set of counts for all shapes would waste what smaller shapes can afford. With up to a million accounts, or where most firms have at most 16 slots, the first attempt is twice as long and both
cuts are full ones. Sarafu went from a loss of 5e-5 to 3e-6 by that. A random graph of 400,000 firms with amounts of every size cleared 0.08% with floods of 40 passes and two looks, and 99.9% with 80 and three.

## Amounts like real ones broke PDHG in three ways

We gave the generator `wild-payments`, in which 1% of the invoices hold 98% of the value. At 20,000 firms it lost 4e-5, and all seemed well. At 400,000 it lost **20%**.

| Change (model, 400,000 firms) | Loss |
|---|---|
| None. Accounts are clipped at 2^14 typical ones. | 2e-1 |
| Clipped at 2^20 | 5e-3 |
| The longest step falls more slowly | 2e-3 |
| Twice the iterations | 9e-4 |
| **Instead: the first epochs round residual capacities down** | 8e-5 with four such epochs; 1e-5 with five, but 19 sweeps in place of 9 |

We took it for slow convergence, and it was a wrong problem. A window rounded every capacity up to a whole unit, so that small accounts could take part. In the first epoch a unit was 40,000.00,
and millions of accounts of 40.00 each counted as that much. The flow was then 36% *above* the optimum, and the prices settled on that.

## What only full size showed

The scale [waits for a cell's imbalance](adaptive-steps.md), which cost nothing at 10,000 or 20,000 firms. At 400,000 it took `market` from a loss of 2e-7 to 5e-5. The small errors of a hub's thousands of accounts
add up to more than one window, so the scale waited in epoch after epoch. Hubs are now left out of that test, and a large run's first attempt does not wait.

## Winning back the planes

Once the parts had become cheaper, we looked again at what the large schedule's last attempt buys. These are per cent of the optimum on four planes of 40,000 firms, with the first attempt left out.

| The second cut and its attempt | Kept | Further minutes, estimated |
|---|---|---|
| None | 88.3 (one run) | −6 |
| 4 levels, finished at 4; 30 iterations, 4 sweeps | 92.5 to 92.9 | |
| Finished at 9, without tightening | 92.5 to 94.0 | None |
| **The same with 6 sweeps** | 94.8 to 96.0 | 0.8 |
| 5 levels; 45 iterations, 6 sweeps | 95.7 to 96.5 | 2 |
| 6 levels; 60 iterations, 8 sweeps | 96.9 to 97.5 | 4.5 |

Larger cells in the *first* cut lost up to 40 points, as they stopped balancing, and so did up to 4 with three sweeps fewer there. Weighing the old borders 3 or 32 times in place of 8 lost one or two.

A level of merging has room for 11 iterations of PDHG in its layers, where we had put 6. That saved 2,500 layers and changed no result. The walks now wait for the attempt before to end, which costs about as much.

We looked for a night with two sets of sweeps in place of three. An easy night needs only the first attempt's and a hard one only the others', so a secret choice could give one set to either. But it needs a forecast of whether the uncut graph will balance, and an ordinary night that
was misjudged would lose a thousand times what it may. We did not build it.
