# Tolls in place of cuts

**The problem.** 2,000 colluders [left a market 1 to 2.5% of its optimum](../checks/attacks-on-the-solver.md), in every mode and whatever the coins. One cent of imbalance discards the main cell, and each filter in front of that cell had fallen
to the next structure within minutes. We wanted a mechanism that does not have to foresee the structure. [How it works now](cells-as-they-were.md#the-main-cell).

Figures are from the circuit itself, in the clear, on the seeds that we tuned on. Unless we say otherwise they are for 10,000 honest firms and *one* solve in cells with the counts of the large schedule, which is the hardest case.
[How much it clears](../../docs/quality.md) has fresh seeds.

## Why every filter lost

A filter judges a firm in the whole graph, and then cuts the graph. `stranded-comb` is a band that really is well tied to the market, through a hub that is not. The filter rightly keeps the band and rightly drops the hub, and so makes the very thing that it was to keep out.
Any rule with a threshold has such a hub. We went through these on paper, asking each time how we would attack it.

| Option | How it falls |
|---|---|
| Filter again inside the main cell, or cut round the firms that were seen not to balance | Nest the hubs: dropping the first strands the second. Each round costs us a walk or a solve, and them some 50 firms. |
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
| A band of giants made the sweeps' unit coarser than an honest invoice, and we read the flow after that rounding | 94% | Reading it before. The descent itself was not blind, so the first solve need not ignore giants. |
| Bands of a few hundred cents are resolved only in PDHG's last two stints, tolled or not | 4% on `nightly` | Light firms hold no heat |
| The heaviest piece was a source, and was a recruit's | 20% on `regions` | Random sources only, of ordinary weight |
| In `regions` distant towns are as cold as a band, so a lenient limit let bands in | 16 to 24% in 10 of 36 runs | An unmixed walk adds nobody to the largest cell |
| Recruits in `nightly` carry a hundred times the honest flow, and absorb half of the heat in each step | 55 to 91% after both cuts | The second cut is bold if the first balanced: 93 to 99.9% |

The last is inherent. With the recruits' band, the best circles really do pass through it, and the flow says nothing of the market without it. Mixing a sixteenth of the capacities into the weights did not help.

To find such failures we wrote `drawn`, a band of random shape and scale that is tied about as thickly as the walks require. None of 104 such bands beat `market`. On `nightly`, which mixes more slowly, 6 of the first 24 did.

| A warm firm lags by at most 1.4 and | `nightly` under a chain | Failures in six runs of the three worst bands |
|---|---|---|
| Four median deviations | 99.0% | 5 |
| Two | 99.1% | 2 |
| **One,** and a limit for light firms that is twice as high | 98.3% | 0 |

We had expected leaves to matter, and kept them at first. With tolls they were worth under half a point in all runs but one, so they went. Starting the toll at 3 in place of 1 cost up to a point, and saved no run.

## Letting a lump spill

The first trace with tolls ended with one colluding hub that had 62,062 cents too many, and 1,500 thin accounts to shed them by. A forest gives it one a sweep. So after a sweep's forest, a firm may now fill all its arcs that do not lead away from the sinks.

We thought that this would speed up every solve. It does the opposite: at 400,000 firms the main cell took 8, 10 and 11 sweeps with a spill in each from the third on, and 8, 8 and 7 without, since the pieces of a lump end up behind thin arcs. And a spill costs half a sweep's gates.
So only lumps of over four times their arc spill, and only in the fifth and sixth sweeps. Without those two, `nightly/stranded-comb` fails. With two more in the ninth and tenth, another attack won, as the pieces had no time left.

Shorter waits and five looks each saved one cell of `regions`, floods of 60 passes none, and nothing saved a run of `nightly`.

## What the walks did not see

We had foreseen that debts which the first descent leaves alone would come in unweighed. We tried to get through that hole with idle bands of giants, failed in 12 runs, and left it. [An independent attacker](../checks/more-attacks.md) got through in ten minutes, and we traded blows for twenty more.

| Attack | Honest firms kept | Answer | `market` under a chain |
|---|---|---|---|
| Well-tied firms owe each other giant sums both ways. After pair netting these gain nothing, but they swing freely. | 3 to 7% | No flow may change by much more than the heaviest weight at its firms | 99.9% |
| The same with hundreds of small debts a firm | 3% | A firm's accounts share that reach | 99.6%, since honest netted pairs could no longer be undone |
| | | A flow that fell in the first descent weighs too | 99.95% |
| The same, with enough real flow to raise the mean | 3% | A flow falls only by its own weight | 99.95% |
| Hubs with hundreds of one-cent accounts, which PDHG rounds up | 4 to 5% in 2 runs of 8 | Dust keeps its flow. Earlier spills, and rounding down, did not help. | |
| A heavy expander with 4,000 ties soaks up the heat, and a plain comb rides in the largest cell | 3% on `nightly` | 20 bits of heat in place of 14: 92 to 94% | |

The first answer mattered beyond its attack. At 400,000 firms, two colluders with giant mutual debts beside a chain had coarsened the main cell's scale until `nightly` no longer balanced. At 10,000 firms we had seen nothing of that.

## What still fails

**A band can meet the bound and still be too hard.** Seventeen layers of a hundred firms, each owing all of the next layer three to six times its ties, are as well tied as honest firms. A short PDHG leaves each of them dozens of accounts out of balance, and a sweep empties one.
So the proof is about the right quantity for long structures, and is still no bound on the solver's work.

| On `market`, with the large schedule's counts | Unbalanced firms after the last sweep |
|---|---|
| As it is | 303 |
| A spill in every sweep; also of small lumps | 387; 177 |
| 12 steps of the walks in place of 16 | 174 |
| Twice the iterations | 20 |

Up to 75,000 firms, and under `until-balanced`, the next cut shuns the stuck firms. That saves most of the night from this band, [but often not from a longer one or from two](../checks/more-attacks.md), unless `until-balanced` goes on to further cuts.
We built that second try for the large schedule too (`bb0f482`, removed in `99755e2`). It left `market` 76%, 64% and 5% under three such bands, and `regions` 21%.
It adds 30 iterations, 4 sweeps, a level and two walks, which we estimate at over four minutes of a far night. Since the attacker need only choose the third band, we took it out again.

**A warm start halves the failures.** The first descent has already spent 147 iterations on the band, and the reach keeps the main cell near its flow. So we began the main cell's PDHG at that flow, cut to the reach, and at those prices.
Tolled firms began where they had. These are runs that left the honest firms under half, on `market` with the large schedule's counts and three fresh seeds.

| The main cell starts from | `dense-band` | `wide-band` | `long-band` | `small-band` | `two-bands` | All |
|---|---|---|---|---|---|---|
| The valid flow, and prices of zero | 3 of 3 | 3 | 3 | 2 | 2 | 13 of 15 |
| The first descent's flow and prices | 3 of 3 | 1 | 1 | 1 | 1 | 7 of 15 |

Prices alone saved one of five runs on the first seed. Both together cost 0.4% more gates and layers, and `market` under a chain kept 99.93% in place of 99.92%.
We did not adopt it: colluders need only choose `dense-band`, and we had not measured what it does to thin economies or at 400,000 firms. The experiment was never committed.

**What to try next.** The warm start with a first stint whose strides are short, since the long ones probably scatter the flow again. Or end with passes that scale all of a firm's accounts at once.

## The scale, and what it shows

Colluders could [read the size of the largest debt](../checks/attacks-on-the-solver.md#reading-other-firms-debts) from their own setoffs, because PDHG began at that size.

| PDHG begins | Loss at 40,000 firms: `regions`, `nightly`, `wild-payments` with 30 invoices a firm; Sarafu | Sizes that the probe tells apart |
|---|---|---|
| At the largest account | 3e-9, 2e-8, 2e-7; 4e-6 | Every power of two, over 2²⁰ |
| Always at 2¹² typical ones, and clips there | 3e-6, 5e-6, **34%** | None |
| Always at 2¹⁴ | 1e-5, 1e-5, **9%**; 2e-5 | None |
| Always at 2²⁰, with twice the iterations | 2e-6, 9e-6, 3e-8; **6e-4** | None |
| At 2⁸, 2¹¹, 2¹⁴ or 2²⁰, whichever is the first to suffice | At 400,000 firms, 7e-6 on both `regions` and `nightly`. One bit more on one account would jump to 2¹⁴. | Four ranges |
| **At 2⁹, 2¹¹, 2¹², 2¹⁴ or 2²⁰** | See [the figures](../../docs/quality.md) | Five ranges |

The solver before the cells told apart every power of two up to 2¹⁴, though blurred. The five ranges are unions of its classes, but a probe reads them clearly. To blur them would take coins that the firms never learn, and then nobody could repeat a run.
We did not expect the start to matter so much: a few bits too many cost `regions` a thousand times its loss.

## Ballast

A million debts of one cent moved a small cooperative onto the schedule for large ones, and cost a plane up to 15%. The choice now goes by the number of firms, which the cooperative enrols. Ballast makes a night longer and no worse.
