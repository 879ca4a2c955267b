# Figures that the manual once had

These stood in `docs/` at `70e991c9`. Most were measured on earlier commits, and none has been taken again.

## Economies

Firms' sizes follow a Pareto law, a trading pair has 2.5 invoices on average, and the mean invoice is 750.00.
The last column is the optimum at 40,000 firms and 1,200,000 invoices, seed 1.

| `--economy` | Who trades with whom | Share of debt that can be cleared |
|---|---|---|
| `market` | Anyone with anyone | 30.7% |
| `wild` | The same, with far more uneven amounts | 4.9% |
| `tiers` | Supply chains 8 deep; 3% of links go anywhere | 4.1% |
| `deep` | Supply chains 30 deep | 10.9% |
| `regions` | Towns of 500 firms on a circle; 2% of links are distant | 30.9% |
| `circle` | The same without distant links | 30.9% |
| `nightly` | What exact clearing left of `market` over earlier nights, plus one day's invoices | 1.4% |

These are closer to real networks, or harder for [the solver](../../docs/clearing.md). The figures are for 400,000 firms and 6 million invoices.

| `--economy` | What it is |
|---|---|
| `payments` | Like a real payment network. A pair has 1.1 invoices, the median firm 3 and the largest over 20,000. Half are round sums, and the largest 1% hold 53% of the value. |
| `wild-payments` | The same, with 98% of the value in the largest 1% |
| `spot` | A market with exactly one invoice a pair, which is the dearest kind to clear |
| `plane` | Firms of one size on a square, trading within two steps |
| `line`, `river` | Villages of 50 firms in a line. In `river`, three in four of the debts between villages run one way. |
| `uniform` | Firms of one size, trading with anyone. With 1.5 invoices a firm, its cycles are few and long. |

## The auditor's bound

Ordinary economies showed a gap of under 0.01%, and planar ones up to 0.3%. With the former solver, [good nights showed up to 1.5%](quality-before-the-interior-point-solver.md#the-auditors-bound). It added about 10,000 ANDs an invoice and 5,600 layers at 400,000 firms, or five minutes between far servers.

## A dead disk

With 400,000 books a rebuild took under a minute on one machine. Between machines it copies 1.2 GB and the backups.

## Drop-out days

In [a model](../offers/paying-twice.md) of firms that look weekly, seven days bring what is settled twice from 8% of all setoffs to none, and cost 2% of the setoff.

## Forests

These are counted on the clear backend, with 13 payables a firm and firms of very different sizes, by
`cargo test -p gridlock-solver --lib tree::tests::costs -- --ignored --nocapture`. Each part ran alone. A stage of a mend can share all its layers but about 57 with other work.

| Gates; layers | 100 firms | 2,000 firms | 400,000 firms, 20 lanes |
|---|---|---|---|
| Subtree sums, 52 bits | 62,000; 60 | 1.2e6; 60 | 0.27e9; 67 |
| Ancestor sums, 28 bits | 28,000; 33 | 0.56e6; 33 | 0.13e9; 36 |
| `Forest::new`, with heights as wide as a place | 0.25e6; 84 | 6.3e6; 92 | 1.7e9; 119 |
| Cut | 0.40e6; 112 | 8.7e6; 120 | 2.1e9; 153 |
| Round | 0.55e6; 193 | 12e6; 224 | 2.5e9; 312 |
| Last round | 0.39e6; 220 | 9.1e6; 270 | 2.3e9; 404 |
| Probe, four sums | 1.2e6; 148 | 23e6; 148 | 3.3e9; 186 |

## Sizing a server

| | At 12 million invoices | Grows with |
|---|---|---|
| Memory of a member, at the peak | 11 to 12.5 GiB at `d13684a`, and not measured since | slots: about 500 bytes each. An invoice takes two, and padding some more |
| Memory of a stand-by | 3 to 6 GiB | slots, but it must be ready to become a member |
| Sent in a run, and as much received | 460 GB, calculated | invoices: about 39 kB each. That is 14 TB a month, so mind a cloud's charges |
| Cores in use | 3 on average | the speed of the link |
| Books and log on disk | 3.5 GB | slots. Books that kept statements refer to stay too, so up to that much for each kept run |
| Checkpoints on disk | about 2 GB at `d13684a`, and not measured since | slots, and trading partners |
| Results on disk | 0.45 GB for each kept run, 35 by default, and by calculation 16 MB for its notices | slots |
| Open files | 300 for a run, and one for each firm that is connected, up to 16,384. Allow 20,480, or the server takes fewer firms at once. | |

**Later nights.** Books that stand, and new ones that have booked the last run, cost what a first night does. New books that are a run behind take no more memory, but more time:
up to 6 minutes if all are. If all are two runs behind, reckon with 14 GiB, and 5 more for each further run. Those figures are [calculated](../join/a-second-night.md), and only one run behind was measured.

If every firm sends a new book every night, 35 kept runs hold up to 240 GB. The store reclaims space late, so allow for twice that. This is calculated: the 1.7 times that we [measured](../saving/night-forty.md#measured) were for an [earlier layout](../bugs/power-cut-after-a-flush.md) of the store. A restart then takes about 40 s, by our estimate. Lower `statement_retention_runs`, or buy the disk.

By [the formula](../../docs/size-a-server.md), these are the slowest links on which a run takes seven hours, which leaves time for crashes. The bytes and layers are calculated, with the default padding, and no night of this length has run on real servers.

| Round trip | 2 ms | 20 ms | 40 ms |
|---|---|---|---|
| 12 million invoices of `market` (460 GB, 161,000 layers) | 160 Mbit/s | 170 Mbit/s | 180 Mbit/s |
| 12 million invoices, one for each pair of firms, or in books that are mostly padding (about 900 GB) | 340 Mbit/s | 360 Mbit/s | 390 Mbit/s |

**Leave a margin.** [Our own nights](../../docs/performance.md) took about what the formula says, but on busy hosts up to a tenth longer far apart, and a fifth longer nearby. We have not measured links above 2.5 Gbit/s.
[Liars](../../docs/failing-servers.md#how-many-minutes) would need more. Ask for twice the table's rate.

Layers hardly fall with size. So even a few hundred firms need about 20 minutes, and a few dozen 10, if their servers are 20 ms apart. Choose sites in one region.

## An accountant's clients

Sending 25 small books took 2.9 s, of which 2 s is the wait for files to settle. That was measured once by `tools/browser-test/daily-work.js`, with the seven servers on the same five busy cores.

## Quality with the descent of 40 to 48 steps

| Economy | Firms | Runs | Worst loss |
|---|--:|--:|--:|
| The 34 ordinary, thin and awkward kinds of `tools/quality.py` | 2,000 | 1 each | 1.1e-15 |
| The same | 16; 100 | 2 each | 0 |
| A market, a plane, a circle and a random graph of 1 to 5 cents an invoice | 5,000 | 2 each | 0 |
| A lattice of single cents | 46,656 | 2 | 0 |

The next rows were rehearsed before gains became [finer](../bugs/near-ties-forced-the-floor.md#the-fix), and those marked \* before prices got [longer steps](../interior-point/longer-steps-and-a-lower-floor.md), on seeds that we tuned on.

| Economy | Firms | Runs | Worst loss |
|---|--:|--:|--:|
| `regions`, padded \* | 400,000 | 1 | 0 |
| A square with 3 invoices a firm \* | 400,000 | 1 | 1.2e-7 |
| A random graph with 1.5 | 400,000 | 1 | 1.7e-6 |
| A night with giant invoices on real servers. We tuned on this one. | 16 | 19 | 0 |

With the finer gains, a run cleared 2e-6 more of a fresh full-size `regions`, and 4e-8 more of a square. Neither was compared with OR-Tools.

| Attacks | Honest firms | Runs | Worst |
|---|--:|--:|--:|
| The first 53 in `tools/attacks.py`, on `nightly` | 1,000 | 1 each | 100.00% |
| Six long bands of 1,200 colluders | 140,000 | 1 | 100.00% |
| [Near ties](../bugs/near-ties-forced-the-floor.md) of 4,000 colluders, beside a market of small debts | 30 | 1 | Over 99% |
| `two-bands`, `wide-fed-tube` and `near-ties` | 1,000 | 1 each | 100.00% |
| Eleven later ones in that file | 1,000 | 1 each | 100.00% |
