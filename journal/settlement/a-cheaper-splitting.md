# Splitting in blocks, and choices by component

**The problem.** All that follows the descent took 0.62e12 gates and 55,000 layers at full size, and we wanted 0.30e12 and 26,000. It also had three known faults.
One unbalanced firm sent the whole night through splitting, colluders could overflow the splitting's table, and they could read a bit from the choice against pair netting.

**The result** is in [the docs](../../docs/balancing.md). The layers meet the aim, and the gates do not. Unless it says otherwise, a figure for quality is one run of a plaintext model in C++, on flows saved after the descent of `e52517d6`. Costs are counted.

## Why splitting stays

We hoped to drop it: cut off whatever the sweeps cannot balance, and settle the rest again. These are tubes of 18,000 colluders beside a market of 1,000 firms, and the share that honest firms have of what the optimum leaves them.

| Draw | After the descent | Imbalance after 21 sweeps | After 6 sweeps and splitting | The market's own optimum, with the tube cut off |
|---|---|---|---|---|
| 7 | 0.997 | 1e5 | 0.995 | |
| 4 | 0.978 | 2e4 | 0.972 | 0.59 |
| 1 | 0.882 | 2e7 | 0.77 | 0.62 |
| 2 | 0.999, far from balance | 3e8 | 0.35 | 0.57 |

- **The sweeps failed on all eight draws,** even where the descent was good. A cut can never give honest firms their circles through the tube, which are two fifths of their share. An honest supply chain that is cut loses everything.
- **No stronger sweep helped.** We tried 25 more with floods of 9,000 passes, and 25 in which firms follow their largest flows over any distance, each with exact pushes too. None of seven flows balanced.
- **Most of the loss is the descent's.** Its own flow had given honest firms as little as 0.83.

With the descent that replaced that one, honest firms kept 0.9994 or more in all of seven such tubes, in the real circuit. But the sweeps still failed on one of them, on `comb-with-tree` and on a lattice of 40,000 giants.
Without splitting, those nights would have cleared only their pairs. Deleting it would leave 0.14e12 gates and 10,100 layers.

We also thought through a small table for the troubled firms alone, with the rest contracted or settled apart. A wrong guess of who is troubled then loses the whole component, and we found no guess that colluders could not mislead. Not built.

## Fewer sweeps

Of about 220 saved flows, all but 11 and the longest tubes balanced within three sweeps. So did two planes of 400,000 firms. The number that did not balance, without those tubes and planes:

| Sweeps in each cycle | Passes | Looks | Failures |
|---|---|---|---|
| 6, 5, 5, 5 | 32 to 96 | 3 | 1 |
| 4, 3 | 24 to 46 | 3, 2 or 1 | 5, 4 and 5 |
| 4, 3 | 24 | 2 | 4 |
| 4, 3 | 16 | 2 | 6 |
| 9 | 24 | 2 | 5, with a thousand times the imbalance in the worst |

Three of the four are economies of single cents, with under ten cents left. So we took two cycles, floods of one length and two looks. At full size the sweeps fell from about 23,300 layers to 7,000.

**That was too few for the next descent.** With a third fewer iterations, it left lumps worth dozens of accounts under `wide-tied-layers`, `dry-band`, `drawn-long` and `wrap`. In the model, honest firms kept as little as 0.88 under the first.
Two draws of it, after splitting:

| Sweeps | Honest firms keep |
|---|---|
| 4, 3 | 0.88 and 0.92 |
| The same, if each firm first spills over all its arcs towards a sink | 0.92 and 0.89 |
| 6, 5 | 0.998 and 0.94 |
| 6, 5, if a wide arc needs two bits more than the mean, and not four | Over 1 in both |

So nights of over 128 firms have 5 and 6 sweeps, with two bits. Of 32 runs on the eight worst flows but `wrap`'s, two then stayed under 0.99. Nothing helped one draw of `wrap` (0.8), or a plane of 400,000 firms with amounts of any size, which lost 1 to 3%. There 21 long sweeps failed too.

**`gated` then won,** a band 15 firms wide and 120 long, in the real circuit. No change to the sweeps mended it in the model: not ten more, nor floods of 200 passes, a third cycle, random parents or spilling. More Newton steps did, so all nights of over 512 firms have 28 of 9 iterations.

| Firms | Steps × iterations | Coins under 0.99 | Worst | Layers of a market of 2,000 firms |
|---|---|---|---|---|
| 3,000 | 24 × 9 | 5 of 8 | 0.89 | |
| 3,000 | 26 × 9 | 1 of 8 | 0.96 | |
| 3,000 | **28 × 9** | 0 of 16 | Over 1 | |
| 2,450 | 24 × 8 | 6 of 8 | 0.84 | |
| 2,450 | 28 × 8 | 1 of 8 | 0.88 | 61,800 |
| 2,450 | **28 × 9** | 0 of 8 | Over 1 | 65,800 |

Only links change in a sweep. So their firms now work out the new flows and bit lengths, and the accounts only flip bits. That step fell from 850 to 610 gates an account at 2,000 firms. Cutting a push into three steps cost 3 layers.

## Blocks

The old round packed its arcs along a secret route, summed each owner's lines across all lanes, and merged the whole table in 23 stages. Now an owner has two lines in each block that its arcs reach into, and what does not match there waits a round.

| Rows in a block | Rounds until a market of 40,000 firms has closed | Tube 7, after 28 rounds |
|---|---|---|
| 64 | Over 30 | 0.995 |
| 128 | 25 | 0.993 |
| **512** | 21 | 0.994 |
| All | | 0.995 |

A choice among eight is one sum of products. So a block is merged in five stages and scanned in three levels, with no exchange between lanes. Empty rows sort last, so the packing went.
The sort now takes its pivots from a sample that the level before has sorted.

| A round on 6.2 million rows | Before | In blocks |
|---|---|---|
| Gates a row | About 9,000 | 6,900, of which the sort and its undoing take 3,400 |
| Layers | About 1,350 | 620 |
| Layers at 2,000 firms | 650 | 320 |

All sorts of a full-size night, by the price that we put on a level:

| Comparisons that a level is worth | Least factor of a level | Gates | Layers |
|---|---|---|---|
| 2¹⁹ | 3 | 0.150e12 | 7,100 |
| 2²³ | 2 | 0.162e12 | 5,600 |
| 2²¹, with a twentieth more rows | 2 | 0.127e12 | 8,600 |
| **2²²**, with those rows | 2 | 0.140e12 | 7,200 |

| Also tried | Effect |
|---|---|
| No netting of opposite arcs before the lines, which would save a scan | Tube 7 keeps 0.972, and a wide tube 0.29 for 0.41 |
| Lines from the highest rank down | Tube 7 keeps 0.68, and a plane loses 12% |
| 21 rounds for 28 | Tube 7 keeps 0.51, and a plane of 40,000 firms loses 3% |
| Ranks by accounts as well as volume | After 21 rounds, tube 7 keeps 0.77 for 0.51. Taken. |
| No note of which arcs were just joined | None. Taken. |

**One bug reached a test of a whole night.** Sums by digits had nine bits to grow in, and a block of 512 empty rows that all "leave" needs ten. The flow was then invalid, and the final check set it to zero. Random flows never made such a block.

## The table

Rows that are left, as a share of the accounts, for flows in which each firm owes so many others at random:

| Firms | Payables each | Bits of pairs over accounts | A half after round | A quarter | A tenth | A hundredth |
|---|---|---|---|---|---|---|
| 2,000 | 200 | 3.3 | 2 | 4 | 7 | 11 |
| 1,000 | 12 | 6.4 | 7 | 9 | 10 | 13 |
| 10,000 | 100 | 6.6 | 6 | 9 | 11 | 15 |
| 10,000 | 12 | 9.7 | 9 | 11 | 13 | 17 |
| 100,000 | 12 | 13.0 | 12 | 14 | 16 | 20 |
| 200,000 | 3 | 16.0 | 5 | 14 | 18 | 22 |

Markets, regions and planes have a flow on only six accounts in ten, and keep within a table that loses a fifth a round. These are the rows of all rounds for a full-size market, calculated:

| The table has room for | Rows |
|---|---|
| An economy with hubs, as before | 37 million |
| **That, and any tangle among a tenth of the firms. A tangle of all only if the books' lengths show no hubs.** | 50 million |
| A tangle of all firms, always | About 90 million |

So closing the overflow took back about 0.08e12 of the gates that the blocks had saved.

In the model, 40,000 colluders with 4 million accounts beside a full-size market keep within that table. So does a tangle of 400,000 firms with 12 payables each, which loses 1.5e-3 to circles that do not close in time.

**Not tried, with calculated gains:** lines of 44 bits, 0.02e12; undoing a sort along the route of its own shuffle, 0.015e12; room for each length of book apart, 0.05e12, which needs ranks by accounts alone.

## Choices by component

Two valid flows are valid in every connected component, so each can choose for itself. A sum over each tree of the spanning forest takes about 120 layers.

That does not close the colluders' bit if they have one confirmed invoice with an honest firm. We considered clusters of large accounts for the doubt. A cluster's own lead can be negative in an honest optimum,
and colluders who make the sweeps fail can still set their deficit in the last comparison, which the promise of a floor needs. Not built.

The network that finds the pairs is now set once and kept, which saves 3.5e9 gates and 170 layers at full size.
