# How much the solver of `f74d5809` cleared

These figures are for the solver that [the interior-point method](../interior-point/the-interior-point-solver.md) replaced.

Unless it says otherwise, a figure is one run of `gridlock rehearse`, without the usual padding, compared with the optimum from OR-Tools. A *loss* is the share of the optimum that is not cleared.
**[The last sections](#the-solver-of-d13684a) are old.** They are for the solver of `d13684a`, which had no splitting or pivots, and a shorter *large* schedule beyond 75,000 firms. They were taken on seeds (mostly from 901 up) that nobody had tuned on. Most were taken just before `b4c43bd`, which changes only cooperatives of under 64 firms.

[The economies](../../docs/economies.md) are made up, except for Sarafu, a community currency's payments among 37,677 members. We tuned on other seeds of the same kinds.
Those marked ¹ come from *the suite*, a set of hard economies and attacks that was written before this solver and is not in this repository.

## Which schedule a cooperative gets

It follows from the books' public shapes. [The journal](../former-solvers/the-schedule.md) says how the counts were found.

| Firms | Iterations + sweeps in each solve | Rounds of splitting | Pivots | Layers |
|---|---|---|---|---|
| Up to 8 | 81 + 6 | | 8 | 16,000 |
| 9 to 63 | 297 + 6, or + 10 from 17 firms on | | 24 | 43,000 to 48,000 |
| 64 to 128 | 297 + 14, 147 + 10, 147 + 10 | | 100 | 320,000 |
| Up to 8,192 | The same, but 486 iterations in the first from 2,049 firms on | 27 + 16 to 40 + 25 | 148, or 156 from 512 firms on | 410,000 to 710,000, calculated |
| Up to 75,000 | 486 + 14, 147 + 12, 147 + 12 | 40 + 25 to 40 + 30 | 156 | |
| More | The same | Up to 40 + 33 | 108 | 444,000 for the market of 400,000, calculated |

Beyond 8,192 firms, the first solve has 22 sweeps if the economy is *thin*, which means that most books have at most 16 slots, or a shape that may be all padding, as the usual one may. With over 8 million accounts, there are at most 28 + 20 rounds of splitting, and with over 12.5 million only 48 pivots.

From 64 firms on, the rest follows from the night's *weight*, which is its accounts, [padding included](../bugs/padding-hid-a-thin-economy.md), plus three for each firm. The table's pivots are for the lightest nights. A polish has 540 iterations, 14 sweeps, and 24 to 33 rounds of splitting.

| Weight, up to | Polishes | Pivots fewer than above | Longest night between far servers, calculated |
|---|---|---|---|
| 2 million | 3 | | 5.4 hours |
| 5 million | 1 | | 6.8 |
| 8 million, as in a market of 400,000 firms | | 16 | 7.2 |
| More | | 60, and no peeling | [7.9 for `spot` and for `payments`](../bugs/padded-nights-over-eight-hours.md), with 12 million invoices and the default padding |

## The solver of `640f95c`

It lacks only the peeling, which comes last and never lowers the total. A review that had not written it took these figures, on fresh seeds. Every result was valid, left no two firms owing each other, and was at least what pair netting gives.

| Economy | Firms | Polishes | Loss |
|---|---|---|---|
| `market`, 12 million invoices | 400,000 | None | 5.8e-7 |
| In the same night but not tied to it, [15 awkward shapes](../bugs/long-and-giant-circles.md) of 100 and of 1,000 firms each | 16,500 | None | Under 2e-8 in 29, and **6.7e-4** in a random graph of 1,000 firms with amounts of any size |
| That market under `dense-band`, in another night | 400,000 and 2,000 colluders | None | None: the honest firms kept 100.08% |
| Sarafu | 37,677 | 3 | 3.4e-8 |
| `deep`, with supply chains 30 deep | 10,000; 40,000 | 3 | 0; 0 |
| `regions` on its tenth night, after nine that OR-Tools cleared | 10,000; 40,000 | 3 | 0; 0 |
| A line of towns, a street with amounts of any size, and two random graphs ¹ | 10,000 | 3 | At most 9.0e-6 |
| A street; a plane with 3 invoices a firm ¹ | 10,000 | 3 | 2.8e-5; 5.0e-5 |
| `plane`, 3 invoices a firm; the same padded to 32 slots a side, with peeling, for 5.3 times the gates | 9,000 | 3 | **1.7e-4; 1.6e-4** |
| A river; a plane with amounts of any size ¹ | 10,000 | 3 | **2.4e-4; 2.3e-4** |

The full-size nights had 8.2 million million gates and 420,000 layers, which is about what we had calculated. Each took 41 minutes on two cores, and 4.3 GB. Their books were not padded, and the usual padding would not have changed their schedule.

Two new attacks with peeling in place, on 500 firms of `nightly`, left the honest firms over 100%. One had groups of colluders at the scale of each polish, a comb, and two chains too long to peel. The other had three tied bands that close into rings.
In 176 hostile economies of 3 to 70 firms, in all three modes and many with accounts near or over 2⁴⁴ cents, no result was invalid, under pair netting, certified below the optimum, or called settled below 99%. Two tangles of such accounts, of 8 and 63 firms, cleared 96.5% and 98.3%.

**Not measured:** any economy but `market` without a polish beyond 96,500 firms, which includes later nights, supply chains, planes and rivers at full size; consecutive nights; the modes that stop early at full size; and the suite's attacks.

## With splitting and pivots

The journal has the runs: [dense bands](../bugs/dense-bands.md), [long and giant circles](../bugs/long-and-giant-circles.md), and [ordinary and thin economies](../bugs/ordinary-economies-fall-short.md).

The figures in this section are for `f46d4e0f`, which had no polishes, like today's heaviest nights. A model that had not written the solver took them, on fresh seeds. Every result was valid.

| Honest economy | Firms | Loss |
|---|---|---|
| `deep` | 10,000 (two seeds); 40,000 | 0 and 2.9e-8; 0 |
| `regions` on its tenth night, after nine that OR-Tools cleared | 40,000 | 0 |
| A line of towns, a street, a plane with 12 invoices a firm, a random graph with 1.5, a street with amounts of any size ¹ | 10,000 | At most 1.2e-5 |
| A random graph with amounts of any size; a plane with 3 invoices a firm ¹ | 10,000 | 9.8e-5; **2.1e-4** |
| A river; a plane with amounts of any size ¹ | 10,000 | **5.1e-4; 1.9e-3** |
| A `market` with 8 invoices a firm, and beside it [15 awkward shapes](../bugs/long-and-giant-circles.md) of 100 and of 1,000 firms each | 80,000 and 16,500 | Under 1e-6 in the market and in 27 shapes, and at most 1.1e-4 |

Under attack, a figure is what invoices between honest firms cleared, over their optimum without the colluders. It can exceed 100%, since circles may pass through colluders.

| Economy and attack | Honest firms | Runs | Worst |
|---|---|---|---|
| `market/dense-band` | 1,000 | 20 | 123% |
| `nightly/drawn-long` | 1,000 | 20 | 100.8% |
| `nightly/giants-and-comb` | 1,000 | 20 | 83% |
| 31 other attacks of `tools/attacks.py`, on `market`, `regions` or `nightly` | 1,000 | One each | 97% |
| Eight of the suite's attacks ¹ | 10,000 | One each | 94% |
| `uniform:8/dense-band`, with the 28 + 20 rounds of splitting and 48 pivots of the largest nights | 40,000 | 1 | 100.1% |
| [`nightly/comb-beside-giants`](../bugs/a-comb-beside-giants.md), which was written against this solver | 1,000; 4,000 | 8; 1 | **35%; 75%** |

With three polishes, those runs of `comb-beside-giants` left 98% or more, and the worst of `giants-and-comb` 99%. One other form of the new attack left **76%**.
Colluders' own circles often stay uncleared: at `f46d4e0f` as little as 37% of the whole optimum was found.

## The solver of `d13684a`

**All figures from here on are old.** They stay for the sizes, modes and economies that have not been measured again.

### 400,000 firms

| Economy | Invoices | Schedule | Loss | ANDs an invoice | Layers |
|---|---|---|---|---|---|
| `market` | 12 million | Large | 5e-9 | 68,979 | 53,357 |
| `tiers` | 12 million | Large | 4e-8 | 62,972 | 52,650 |
| `regions` | 12 million | Large | 6.5e-6 | 61,022 | 50,728 |
| `nightly` | 8.1 million | Large | 6.3e-6 | 85,732 | 52,697 |
| `spot`, with one invoice a pair | 12 million | Large, shortened | 1.3e-6 | 123,159 | 57,994 |
| `payments` | 6 million | Thin | 6e-11 | 235,743 | 96,352 |
| `wild-payments` | 6 million | Thin | 3e-8 | 235,719 | 96,352 |
| `plane`, 3 invoices a firm | 1.2 million | Thin | **4.8%** | 474,941 | 81,293 |
| `plane`, 12 a firm | 4.8 million | Large | **At most 6.8%** ² | | |
| `river` | 6 million | Large | **At most 17.7%** ² | 132,408 | 48,690 |
| A grid in which each firm owes its four neighbours ¹ | 1.6 million | Thin | **At most 2.6%** ² | 324,310 | 79,106 |
| A plane with 6 invoices a firm, of any size ¹ | 2.3 million | Thin | **At most 6.3%** ² | 317,593 | 82,599 |
| `market`, `until-balanced` | 12 million | Large | 5e-9 | 33,645 | 23,492 |
| `regions`, `until-balanced` | 12 million | Large | 6.5e-6 | 30,037 | 22,070 |
| `nightly`, `until-balanced` | 8.1 million | Large | 6.3e-6 | 40,015 | 22,975 |

² By [the auditor's bound](../../docs/upper-bound.md) alone, which is loose on such nights. OR-Tools had not finished the plane after 75 minutes on a busy machine, and we did not try the others.
At 80,000 firms, which also get the large schedule, that plane lost 4.6% and its bound was 5.7% above the result. For `river` and `line`, OR-Tools had not finished even there after 20 minutes.
**So we cannot say that a river of 400,000 firms reaches our target of 90%.**

Most of these runs also found the bound. Its cost is left out, which makes the counts too low by about 70 layers.

### Thirty nights in a row

Each night starts from what the one before left, which is harder than a first night.

| Firms and mode | `market`: worst loss | `regions`: worst loss | Nights over 1e-5 |
|---|---|---|---|
| 10,000, `fixed` | 3e-8 | 7e-7 | None of 60 |
| 40,000, `until-balanced`, a mode that even at this size begins with the first solve of the large schedule | 7.6e-6 | **8.1e-5** | **14 of the 30 of `regions`** |

**That misses our target of 1e-5,** and the solves in cells do not make up for it. With the whole large schedule forced on those 40,000 firms (by lowering `MEDIUM` in `schedule.rs`), 7 of the first 15 nights of `regions` lost over 1e-5, and the worst 8.6e-5.
All these nights settled. The likely cause is that the first descent has 147 iterations, where that of 10,000 firms has 297.

### 10,000 to 40,000 firms

A range is over three seeds. `until-balanced` had a fourth.

| Economy | Share of the optimum | `until-balanced` |
|---|---|---|
| Sarafu | Loses 4e-6 | |
| `circle`, `deep` | Lose 4e-9, 2.5e-4 | |
| `line`, `river` | 99.95%, 99.25% | |
| A line of towns ¹, a river ¹ | 99.92 to 99.94%, 99.4 to 99.5% | 99.999%, 99.97% |
| `plane`, 12 and 3 invoices a firm | 99.99%, 99.86% | |
| Such planes of 40,000 firms ¹ | 98.8 to 98.9%, **94.9 to 99.8%** | 99.92%, 99.3% |
| `plane`, 6 a firm, amounts of any size | **93.3%** | |
| Such a plane ¹ | **94.0 to 95.8%** | 97.8% |
| `uniform`, 1.5 a firm; 4 a firm of any size | 99.99%, 99.95% | |
| A grid of 80 and of 110 firms a side ¹ | 98.3 to 98.6%, 98.4 to 99.9% | 99.8%, 99.5% |
| The suite's other natural economies ¹ | 99.1% or more | 99.6% or more |
| A market's own invoices, when ten invoices tie it to the larger grid, a river or a plane ¹ | 99.999% or more | |
| `market`, `nightly` or `regions` with a ring of 100 to 20,000 firms, or 30 to 300 giants, or both | 99.93% or more in 7 runs | |
| `market` with a ring, giants and a chain of 3,000 firms | **99.86%** | |

**`until-optimal`** was exact and certified on two seeds each of `market`, `tiers`, `regions`, `nightly`, `circle`, `wild` and `deep`, at 4,000 firms. Only `deep` needed refinements, three each time.

### Small cooperatives

These are random sparse graphs, with 1.2 to 8 invoices a firm and amounts spread over up to 32 bits. The reference is our own exact solver.

| Firms | Economies | Lose over 1e-6 | Over 1e-4 | Over 1e-3 |
|---|---|---|---|---|
| 3 to 8 | 1,000 | 0 | 0 | 0 |
| 9 to 16 | 500 | 0 | 0 | 0 |
| 17 to 63 | 300 | 2 | 0 | 0 |
| 64 to 512 | 100 | 14 | 3 | 0 |

[A search among 16,000 more](../former-solvers/small-cooperatives.md) found one that loses 64%, because nearly all of its optimum is a circle of debts over a million times the typical one.

### Under attack

The figure is what invoices between honest firms cleared, over their optimum without the colluders. It can exceed 100%, since circles may pass through colluders.

**Dense bands win.** They were [written against this solver](../checks/more-attacks.md) by another model, and measured on other seeds.

| Honest firms | Colluders | `fixed` | `until-balanced` |
|---|---|---|---|
| `market`, 400,000 | 700 to 2,000 | **1.3 to 1.4%** under each of three attacks | 95.8% under one, for 3.5 times the gates and 4.3 times the layers |
| `regions`, 400,000 | 2,000 | **43%** | |
| `market`, 1,000, 4,000 and 10,000 | 2,000 | **Under half in 20, 16 and 12 runs of 20,** with the worst attack for each size | At 1,000 and 10,000, in none of 20 |
| `regions`, 10,000 | 2,000 | **Under half in 13 runs of 20** | |

**The attacks that we knew while tuning do not.** These are the suite's, by up to 2,000 colluders, on three seeds. The made-up economies have 10,000 honest firms.

| Attacked economy ¹ | Runs | At 99.9% or more | Median | Worst | Worst under `until-balanced`, on one seed |
|---|---|---|---|---|---|
| `market` | 78 | 74 | 100.0% | 96.7% | 98.0% |
| `nightly` | 78 | 69 | 100.1% | 91.5% | 99.0% |
| `regions` | 18 | 4 | 99.8% | 86.4% | 96.4% |
| Sarafu | 18 | 0 | 99.1% | 87.5% | |

The worst are recruits, which are firms that keep their trade and add a band or a chain. They draw circles through themselves, so even the exact optimum may leave the honest firms less than 100%.
With 17 more seeds, the worst attack on `regions` left 68% at the least, and that on `nightly` 82%. The other attacks had only their three draws. Colluders' own debts often stay uncleared: beside a band of giants, 11 to 80% of the whole optimum was found.

`stranded-comb`, which [left the solver before this one 1%](../checks/attacks-on-the-solver.md), now leaves `market` 99.93% at 400,000 firms. Fourteen runs of it and of other attacks of `tools/attacks.py` at 10,000 firms left 95.7% or more.

### The auditor's bound

At 400,000 firms it was at most 0.011% above the result on the four ordinary economies and the two of payments. In the suite, 88 runs lost under 1e-3 of the whole optimum, and in **9 of them it was more than 0.5% above,** at most 1.3%.
Those had amounts of any size, or were attacks on `nightly`. On `uniform` with amounts of any size it was 1.5% above a result that lost 0.05%. So a tight bound proves a good night, and a loose one does not prove a bad one.

### What was not measured

- Consecutive nights, rings and giants, and `until-optimal` at 400,000 firms. At that size every figure has one seed.
- The true loss of most thin economies at 400,000 firms. Lines and `uniform` were not run there at all, and no thin economy was under `until-balanced`.
- The suite's attacks on the large schedule.
- Any real network of invoices. Sarafu is a network of payments, read as debts.

## To repeat it

```sh
tools/quality.py --suite ordinary real --firms 400000 --seeds 901 --audit
tools/quality.py --economies market/dense-band nightly/comb-beside-giants --firms 1000 --seeds $(seq 701 708)
tools/quality.py --suite thin attacks --firms 10000 --seeds 901 --audit --jobs 4
tools/quality.py --economies market:60 regions:60 --nights 30 --firms 40000 --seeds 901 --mode until-balanced
tools/quality.py --economies market+ring=5000 market+chain=3000+ring=3000+giants=30 --firms 10000 --seeds 901
cargo test -p gridlock-clearing --test clearing sparse -- --ignored --nocapture    # small cooperatives, on other seeds
```
