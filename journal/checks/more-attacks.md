# Attacks on the tolls

**The problem.** [Tolls](../former-solvers/tolls.md) answered [the first attacks](attacks-on-the-solver.md). Our target was that no attack leaves the honest firms under half in more than 2 draws of 20. A model that had written none of the solver tried again.

**The target is missed.** On the default schedule, 700 new firms leave a market of 400,000 firms 1.3% of its optimum, which is little more than pair netting gives. Under `until-balanced` no run left them under half, but such a night costs several times as much.

[The rules](attacks-on-the-solver.md#the-rules) are as before. A figure is what invoices between honest firms cleared, over their optimum without the colluders. It can exceed 100%, since ties close new circles.
Most runs were made just before `b4c43bd`, which changes only cooperatives of under 64 firms. Two attacked economies had identical setoffs before and after it.

## Dense bands

A *dense band* is a row of layers in which each firm owes every firm of the next layer. Each member is also owed by one honest firm and owes another, and a layer carries six times its ties. That is well enough tied for the walks, so the band pays no toll.
But a short descent leaves a member out of balance by many of its accounts, and a sweep empties only one. So the main cell does not balance, and is discarded. A chain of 300 more firms makes the first solve fail.

| Attack | Layers × firms | Colluders | Invoices | Honest firms confirm about so many ordinary invoices' worth, each way |
|---|---|---|---|---|
| `small-band` | 8 × 50 | 700 | 19,000 | 400 |
| `dense-band` | 17 × 100 | 2,000 | 164,000 | 3,400 |
| `wide-band` | 8 × 200 | 1,900 | 284,000 | 3,200 |
| `long-band` | 34 × 50 | 2,000 | 87,000 | 3,400 |
| `two-bands` | Twice 8 × 100 | 1,900 | 144,000 | 3,200 |

The ties are the real cost, since honest firms must confirm that they owe them. The same books serve night after night, for as long as the ties stay open.

**At 400,000 firms** the schedule has no second try at the main cell. Each figure is one run, with seed 501.

| Economy and attack | Mode | Honest firms kept | ANDs an invoice | Layers |
|---|---|---|---|---|
| `market/small-band` | `fixed` | **1.3%** | 69,117 | 53,544 |
| `market/dense-band` | `fixed` | **1.4%** | 69,709 | 53,568 |
| `market/wide-band` | `fixed` | **1.3%** | 70,189 | 54,192 |
| `regions/dense-band` | `fixed` | **43%** | 61,813 | 50,857 |
| `market/dense-band` | `until-balanced` | 95.8% | 247,062 | 230,836 |

**Smaller cooperatives** get a second try, which leaves out the firms at which the first was stuck. These are seeds 601 to 620, which played no part in choosing the shapes.

| Economy and attack | Firms | Mode | Runs under half | Those kept | The others kept |
|---|---|---|---|---|---|
| `market/dense-band` | 1,000 | `fixed` | **20 of 20** | 5 to 18% | |
| | 4,000 | | **16 of 20** | 4 to 11% | 68 to 92% |
| | 10,000 | | 0 of 20 | | 65 to 87% |
| `market/wide-band` | 10,000 | | 2 of 20 | 3 to 4% | 53 to 103% |
| `market/two-bands` | 10,000 | | **7 of 20** | 3 to 8% | 64 to 105% |
| `market/long-band` | 1,000 and 4,000 | | 0 of 20 each | | 108% or more |
| | 10,000 | | **12 of 20** | 3 to 7% | 90 to 105% |
| | 40,000 | | 0 of 4 | | 96 to 99% |
| `regions/long-band` | 10,000 | | **13 of 20** | 17 to 26% | 91 to 99% |
| `market/dense-band` | 1,000 | `until-balanced` | 0 of 20 | | 66 to 126% |
| `market/long-band` | 10,000 | | 0 of 20 | | 104 to 105% |

We did not trace why the second try fails. Our reading of the code is that a long band, or one of two, has too few stuck firms to cool the rest, which is still a dense band.
`until-balanced` goes on cutting, and used all four further blocks in 36 of those 40 runs. That took 2.2 times the gates of `fixed`. Five more shapes with thicker ties left 106% under it, in one run each.

## What did not win

These are single runs on `market` at 10,000 firms with the large schedule's counts, unless we say otherwise.

| Attack | Its aim | Honest firms kept |
|---|---|---|
| Bands of 17 × 30 and 170 × 10 | To need fewer invoices | 101% or more. A firm has too few accounts. |
| `small-band` with a tenth of its ties | To cost less | 100%. With a quarter it **wins**, and leaves 12%. In both a layer carried four times its ties. |
| `recruited-band` | A band of 2,000 existing firms, whose own trade is its ties | 99.8% at 400,000 firms, and 84 to 99% in four runs at 40,000. With the large schedule's counts at 40,000 it **wins**, and leaves 2.7%. |
| `star-and-comb` | To take the place of the largest cell | 99.96%. On the default schedule at 1,000 firms, 88% and 92%. |
| `giants-and-comb` | To blur the flow that the walks follow | 99.96%. Likewise 99%. |
| `mutual-giants`, `wide-layers`, `wide-tied-layers`, `dust`, `heat-sink` | Each beat an earlier version, and [was answered](../former-solvers/tolls.md#what-the-walks-did-not-see) | 99.5% or more |

**The floor held.** We checked both of its halves in 287 attacked runs of up to 40,000 firms. We also checked it on 120 economies of 5 to 300 firms in all three modes, with mutual debts, hubs, rings and bands at and around 2²¹, 2²⁶ and 2⁴⁴ cents, where the solver's numbers end.

## What colluders read from their own setoffs

We repeated [the probe](attacks-on-the-solver.md#reading-other-firms-debts) of 15 colluders without any tie, beside a market of 300 firms with a few debts of about 1.4 × 2ᵏ cents. Each k had four shuffles of the honest amounts, with other coins.

| k | The colluders' setoffs |
|---|---|
| 20, 26 and 27; 28 and 29; 31; 33 to 37; 38 | One result for each of these five groups, in 45 runs of 48 |
| 30, 32, 39 | Another result in every shuffle |

So they can still read the rough size of the largest debt, now in ranges and no longer to a power of two. That is still clearer than before the cells, when the result also varied with the shuffle.
We found nothing that points to a firm. The reach and the tolls do depend on single firms' flows, and we did not build a probe for them.

## Wrong guesses

- We took the second try for a defence, because `dense-band` never beat it at 10,000 firms. It fell within the first nine other shapes, and `dense-band` itself wins at 4,000. No shape wins at every size, so a row without a win says little.
- After six bands of 500 recruits had failed, we concluded that recruits have too many accounts by which to shed an excess. Two of three bands of 2,000 then won. We tried only one at 400,000 firms, and expect that another would win there.

To repeat a row: `tools/quality.py --economies market/long-band --firms 10000 --seeds $(seq 601 620) --jobs 4`. For the large schedule's counts at a small size, lower `MEDIUM` in `crates/solver/src/schedule.rs` to 8,192.
