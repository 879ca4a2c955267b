# Balancing the interior-point method's flow

**The problem.** All large losses of [the new solver's model](../interior-point/the-interior-point-solver.md) came from a flow that did not balance. With 12 sweeps, 2 or 3 of 24 full-size planes failed, and lost 2 to 10%.
The known remedy was 16 sweeps with floods of up to 400 passes. The old sweeps also rounded every flow by the largest imbalance, which colluders control.

**The result** is in [the docs](../../docs/balancing.md): cycles of a mend, a settling and a few short sweeps, and then one splitting.

Unless it says otherwise, a figure is one run of a plaintext model in C++, on flows saved after its descent. Its layers are calculated from counted parts.
To see differences we mostly used the weak `standard` descent (20 steps), and not `cheaper` (28), which the product's resembles. The model measures the mean imbalance afresh for each sweep, where the circuit is one sweep behind.

## What the imbalance looks like

Settling does not shrink a plane's imbalance: 3e7 cents at all firms become 1e8 at 5,600. But those stand in neighbouring pairs, at the ends of full links, and each sweep removes half.
The sweeps pair them wrongly now and then, and after eight about 1e6 cents are left at firms hundreds of arcs apart. A forest gives each one path of about 2e4 cents, and the paths merge. From there a long sweep removes a fifth.

## Options

Layers until the flow balances, or else the imbalance after 25,000 layers as a share of the flow. The economies have 400,000 firms, and the `standard` descent. Details of the sweeps differ a little between rows.

| After the first settling | Plane, 12 invoices a firm | Plane, any amounts | Plane, 3 | Grid |
|---|---|---|---|---|
| Mend and settle, with no sweeps | 2e-1 | 2e-1 | 4e-1 | 2e-1 |
| The same, with exact bounds on every link (we have no circuit for that) | 1e-4 | 2e-5 | 5e-5 | 2e-5 |
| Sweeps of 32 passes | 7e-6 | 3e-6 | 5e-6 | 4e-6 |
| Sweeps that grow to 200 passes | 19,900 | 6e-7 | 9e-7 | 6e-7 |
| The same, and small sinks join late | 16,500 | 3e-7 | 18,200 | 5e-7 |
| Mend and settle after every 2 sweeps | 2e-5 | 8e-6 | 3e-6 | 9e-7 |
| After every 6 sweeps, settle on the old tree | 15,200 | 1e-7 | 18,800 | 5e-7 |
| **After every 6, mend and settle** | 15,900 | 5e-10 | 11,100 | 16,800 |
| The same, and the mend weighs room only in the needed direction | 21,200 | 2e-5 | 17,500 | 14,600 |

**The tree alone cannot balance.** We had hoped that it could, and that splitting could go. But a cut has one link, and the imbalance that must cross it needs dozens of paths. Every full link on the way adds a new pair, so repeating it diverges.
It is good for distance, and floods are good for width. With `cheaper`, all 16 draws of two full-size planes balanced within 11 of the 16 sweeps, and lost at most 2e-4. Long floods failed on 2 of them after 20, or with late small sinks needed up to 15.

On 362 small flows, half from each descent, the cycles balanced all but 8 within the schedule, and long floods all but 9. One of each was from `cheaper`: a ladder 2,000 firms long, with 43 cents left.

**The circuit had less margin than the model.** Its descent, retuned meanwhile, leaves planes nearly as unbalanced as `standard` does. Four full-size rehearsals needed 3, 10, 12 and all 16 sweeps.
In the worst, the first two cycles left 5e5 and 3e5 cents. So nights of over 65,536 firms got a fourth cycle, for a calculated 0.07e12 gates and 5,800 layers.

## What each part of a sweep gains

| Without | Effect |
|---|---|
| Late small sinks | Two of eight hard flows do not balance, in place of one. On the small flows that need most, a quarter more layers. |
| The test of width by an arc's own firms | We faked a giant imbalance elsewhere. Without the test, two of four flows never balanced and the others took three times the layers. With it, three did, two of them in 5,400. Otherwise it is neutral. |
| Prices in the first cycle | A plane loses 1e-3 and not 8e-4. Prices in all cycles make that 5e-4, but take up to half as many layers again. |
| Lengths of arcs (only waits) | A sixth more layers on seven hard flows, though an eighth balances only so |
| The third look | Hardly any. A fifth, or exact ones, gain nothing. |
| The first settling | On the small flows, twice the layers |

**No gain:** spilling a lump over all of a firm's arcs, which the old sweeps did; spreading every lump before a flood; a second push along the same flood; the widest of the arcs that fire; the geometric mean; finer weights or more rounds in the mend; weights that mix in the capacity.
Waits in proportion to a long flood's length did harm: all paths then take the same few wide arcs, as the tree does.

## Splitting

We took the splitting of the design that lost: it nets the arcs between the same firms, sorts once and merges once a round, and shrinks its table. Its 36-bit unit followed the largest firm, so we gave it 52 bits and no unit.

**It needs more rounds than we thought.** The first version had 1.5 times the logarithm of the firms, 16 for 3,000. Under a band of colluders the sweeps left 268 cents, and honest firms kept 56%. Losses in splitting a flow that balances:

| Rounds | 16 | 20 | 24 | 28 | 20, with chains ranked by the tree |
|---|---|---|---|---|---|
| Market, 400,000 firms | 2e-3 | 8e-6 | 0 | 0 | |
| Plane, 400,000 firms, 12 invoices each | 1e-1 | 9e-2 | 4e-2 | 5e-3 | |
| The same, 3 invoices each | 2e-1 | 2e-1 | 1e-1 | 6e-2 | 1e-1 |
| Ring, 2,000 firms | 1 | 1 | 1 | 0 | 0 |
| Band, 2,000 firms | 1 | 7e-2 | 8e-3 | 0 | 0 |

That design ranked a chain's firms by pointer jumping. The tree's walk gives such places for one exchange, so we use those. With them and 28 rounds, three full-size planes lose 6e-4, 6e-3 and 2e-2.

**It drops far more than the imbalance,** because its paths are random: 340 times in a market, and 2,900 to 4,200 times in planes and regions. We tried to shorten them, and built none of this.

| Change | Loss in splitting |
|---|---|
| Each arc knows its length, and of parallel ones the shortest is dropped first | Between a third and two thirds. The circuit knows only which were joined last. |
| All imbalance leads to one imaginary firm of the highest rank | A tenth less in planes, and twice as much in a supply chain |
| Ranks by quarters of a bit of volume | From a third less to a quarter more |
| Ranks by the number of accounts, or at random | Up to 1.4 and 8 times as much |

**The table** first had three quarters of the accounts. By calculation, 6,000 colluders with 16 million accounts would have pushed out the honest arcs, whose owners rank lowest. Now it starts whole.
A dense tangle then shrinks faster than the table. A sparse one among very many firms does not, and neither does an honest economy without hubs. To hold that, the table would have to stay whole for about nine rounds, which by calculation adds 0.4e12 gates to a full-size market. We did not pay that for a case that also needs the sweeps to fail.

## What is left

- **Failure is not confined.** We looked for a way to split only the troubled firms, and to contract the rest. The contracted part must then be balanced again, which can fail, so a whole splitting would still have to follow.
- **Long tubes of giants.** If the descent leaves a sixth of a tube's circulation as one lump, no flood is long enough, and the tree has no room. No weights for the mend helped. Honest firms' flows on the tube's circles go with the lump: they kept 66 to 94%, and 88% in the circuit.
- **Debts of a few cents** lose 0.6 to 2% in rounding and sweeps, where the old solver's pivots made that good. Higher tolls changed nothing.
- **Not tried:** floods beside the splitting's layers; passes of four layers and not six, by one-bit codes that the sender masks; 44-bit lines, which by calculation save 0.02e12 gates.

## Cost, counted for 400,000 firms

| | Accounts | Gates | Layers |
|---|---|---|---|
| 16 sweeps with floods of up to 200 passes, and 24 rounds | 7 million | 0.61e12 | 52,800 |
| Cycles, and 28 rounds from a whole table | 6.2 million | 0.53e12 | 47,200 |

A pass costs 7 gates an account and 6 layers. A push costs 1,270 and 540, a mend with its settling 2,500 and 1,350, and a round of splitting about 9,000 for each row and 600 to 1,350 layers.
