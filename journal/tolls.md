# Tolls in place of cuts

**The problem.** 2,000 colluders [left a market 1 to 2.5% of its optimum](attacks-on-the-solver.md), in every mode and whatever the coins. One cent of imbalance discards the main cell, and each filter in front of that cell had fallen
to the next structure within minutes. We wanted a mechanism that does not have to foresee the structure. [How it works now](../docs/clustering.md#the-main-cell).

Figures are from the circuit itself, in the clear, on the seeds that we tuned on. Unless we say otherwise they are for 10,000 honest firms and *one* attempt in cells with the counts of the large schedule, which is the hardest case.
[How much it clears](../docs/quality.md) has fresh seeds.

## Why every filter lost

A filter judges a firm in the whole graph, and then cuts the graph. `stranded-comb` is a band that really is well tied to the market, through a hub that is not. The filter rightly keeps the band and rightly drops the hub, and so makes the very thing that it was to keep out.
Any rule with a threshold has such a hub. We went through these on paper, asking each time how we would attack it.

| Option | How it falls |
|---|---|
| Filter again inside the main cell, or cut round the firms that were seen not to balance | Nest the hubs: dropping the first strands the second. Each round costs us a walk or an attempt, and them some 50 firms. |
| Expel a ball round the stuck firms, and repair the failed flow | The ball's border cuts the band's whole flow, which is far more than was stuck |
| Keep the round-trip ball about the root in the residual graph | It is closed under its own shortest paths, but knows nothing of capacity: ties of a cent bring anything in |
| An undirected walk along the flow, whose level sets are expanders | They are so as undirected graphs. All of a band's inflow may still come from outside. |
| One heat, which is the *lesser* of the means over debtors and over creditors | Its level sets are directed expanders, with a short proof. But two honest firms in a row wait for each other for ever, and `nightly` lives on such paths. |
| Scale every capacity by the flow on short round trips through the sources (a Doob transform) | No threshold and so no stranding, until a heat underflows or a firm must be given to one cell |
| Pair each firm's inflow with its outflow, and drop the paths by pointer jumping | Valid by construction, but a random pairing in an expander puts nearly all flow on the few broken paths |
| Only let flows fall, towards the market first | The market's ties are used up by each member's own shortfall, and the rest still walks the whole band |
| **Take away the incentive, and leave the accounts** | See below |

What opened it was to ask why PDHG fills a stranded band at all. Every account earns 1, and the news that the band leads nowhere takes as many iterations as the band is long. If doubtful firms earn less than nothing, a long structure of them stays *empty*, which is balanced,
and they can still carry what trusted firms need. The judgement then no longer changes the graph that it was made on. A toll is a number for each firm that is added to its price, so it costs no gate on any account.

It replaced the undirected walk, the limit on both sides, the lingering at lopsided firms, and the leaves with their random ranks.

## Walking along the flow

We had [tried that twice and dropped it](clustering.md), because giants blinded the flow and recruits absorbed the heat. It is the only weight under which a hub cannot warm more than it is fed, so we went back to it. It also mixes far better than we expected:
on `market`, 90% of the firms end within 3% of the median, where capacities gave 19%.

| What went wrong | Honest firms kept | Mended by |
|---|---|---|
| PDHG rounds capacities up to its unit, so ties of a cent looked as wide as a band of 22 cents | 5% | Weighing no more than the capacity |
| A band of giants made the sweeps' unit coarser than an honest invoice, and we read the flow after that rounding | 94% | Reading it before. The descent itself was not blind, so the first attempt need not ignore giants. |
| Bands of a few hundred cents are resolved only in PDHG's last two epochs, tolled or not | 4% on `nightly` | Light firms hold no heat |
| The heaviest piece was a source, and was a recruit's | 20% on `regions` | Random sources only, of ordinary weight |
| In `regions` distant towns are as cold as a band, so a lenient limit let bands in | 16 to 21% in 8 of 24 runs | An unmixed walk adds nobody to the largest cell |
| Recruits in `nightly` carry a hundred times the honest flow, and absorb half of the heat in each step | 55 to 91% after both cuts | The second cut is bold if the first balanced: 93 to 99.9% |
| Well-tied firms owe each other giant sums both ways. After pair netting these gain nothing, so the walks miss them, but they swing freely (`mutual-giants`). | 3 to 7% on `market`, with all three attempts | A flow may change only by about what the walks saw at its firms |

We had foreseen that hole, tried to get through it with idle bands of giants, failed in 12 runs, and left it. An independent attacker got through in ten minutes.

The recruits' case is inherent. With the recruits' band, the best circles really do pass through it, and the flow says nothing of the market without it. Mixing a sixteenth of the capacities into the weights did not help.

| How strict | `nightly` under a chain | Of eight hard runs, failed |
|---|---|---|
| Warm within 1.4 and four median deviations | 99.1% | 6 |
| Two | 99.1% | 4 |
| **One** | 98.3% | 2 |

We had expected leaves to matter, and kept them at first. With tolls they were worth 0.0 to 0.2 points, so they went. A toll of 2 at once in place of one that rises from 1 cost up to a point, and saved no run.

## Letting a lump spill

The first trace with tolls ended with one colluding hub that had 62,062 cents too many, and 1,500 thin accounts to shed them by. A forest gives it one a sweep. So after a sweep's forest, a firm may now fill all its arcs that do not lead away from the sinks.

We thought that this would speed up every attempt. It does the opposite: at 400,000 firms the main cell took 8, 10 and 11 sweeps with a spill in each, and 8, 8 and 7 without, since the pieces of a lump end up behind thin arcs. And a spill costs half a sweep's gates.
So only lumps of over four times their arc spill, and only in the fifth and sixth sweeps. Without those two, `nightly/stranded-comb` fails. With two more in the ninth and tenth, another attack won, as the pieces had no time left.

Shorter waits, floods of 60 passes and five looks each saved one run of `regions`, and none of `nightly`.

## What still fails

`tools/attacks.py` now has `drawn`, a band of random shape and scale that is tied about as thickly as the walks require, directly or through hubs. It found every failure above but one.

## The scale, and what it shows

Colluders could [read the size of the largest debt](attacks-on-the-solver.md#reading-other-firms-debts) from their own setoffs, because PDHG began at that size.

| PDHG begins | Loss at 40,000 firms: `regions`, `nightly`, `wild-payments` with 30 invoices a firm; Sarafu | Sizes that the probe tells apart |
|---|---|---|
| At the largest account | 3e-9, 2e-8, 2e-7; 4e-6 | Every power of two, over 2²⁰ |
| Always at 2¹² typical ones, and clips there | 3e-6, 5e-6, **34%** | None |
| Always at 2¹⁴ | 1e-5, 1e-5, **9%**; 2e-5 | None |
| Always at 2²⁰, with twice the iterations | 2e-6, 9e-6, 3e-8; **6e-4** | None |
| **At 2⁸, 2¹¹, 2¹⁴ or 2²⁰, whichever is the first to suffice** | See [the figures](../docs/quality.md) | Four ranges |

The solver before the cells told apart every power of two up to 2¹⁴, though blurred. The four ranges are unions of its classes. To blur them too would take coins that the firms never learn, and then nobody could repeat a run.

## Ballast

A million debts of one cent moved a small cooperative onto the schedule for large ones, and cost a plane up to 15%. The choice now goes by the number of firms, which the cooperative enrols. Ballast makes a night longer and no worse.
