# The same night for fewer gates and layers

**The problem.** Far apart, a night took 42 minutes against a limit of 40. A thousand ANDs an invoice cost a third of a minute, and so did a thousand layers. We aimed to take a quarter off both
without touching the schedule. **We missed that:** the night has 7% fewer gates and 8% fewer layers. We found no one large saving, and think that the rest must come from the schedule.

## Where it went

We counted every step of `market` with 400,000 firms, seed 301. No part is over a third, and each had been worked on before.
In the same hours the cells got [tolls](../former-solvers/clustering.md) and the join got [priorities](../offers/longest-overdue-first.md), so the totals are not of these changes alone.

| | ANDs an invoice, before (`ff41dfa`) | After | Layers, before | After |
|---|---|---|---|---|
| An iteration of the first attempt | 104 | 91 | 82 | 81 |
| A sweep of the first attempt | 537 | 498 | 780 | 689 |
| A sweep in the last attempt | 464 | 425 | 673 | 604 |
| Finding a cell's scale | 587 | 379 | 215 | 188 |
| Pairs and rings | 3,132 | 3,058 | 2,517 | 2,152 |
| Join and distribution; priorities had added 780 | 9,685 + 780 | 9,733 | 3,478 | 2,895 |
| **The night** | **72,912** | **67,629** | **57,430** | **52,924** |
| The auditor's bound, on top | 11,375 | 10,024 | 6,272 | 5,634 |

That night lost 2.4e-7 of the optimum before, and 4.8e-7 after. With one invoice a pair (`spot`) it now counts 120,300 ANDs and 56,500 layers and loses 1.5e-6. With three sweeps fewer it had counted 124,900 and 54,900, and lost 3e-7.
We did not time a whole night for these changes alone.

One of the largest savings of layers took one digit: a level of the clustering has room for nine iterations beside it, not six. That is 1,500 layers.

One exchange rate settled many questions. At full size a layer is worth 12 million gates: 30 for each firm, but only two for each account. So fast adders pay on the firms' numbers, and at best break even on the accounts'.

## Comparing in fewer layers, for no more gates

A ripple compares `n` bits in `n` gates and `n` layers, and our tree took `3n` gates. But the outcome of a block of bits is one sum of products, once we know for each bit whether all above it in the block are equal.
That is again one gate a bit. Blocks of 1, 2, 3, … bits then take `√(2n)` layers. Each node now carries an estimate of its depth, and `Int::compare` takes the longest block that is ready in time.
After an adder, whose bits come one a layer, it falls back to the ripple by itself. So one circuit replaced both, and the price is up to twice the products.

We had [refused sums of products for comparisons](../join/around-the-solver.md#considered-and-refused-estimates) because two bits cost three gates. They do in the usual form, which first works out whether each bit *generates* a carry.

## PDHG

A seventh of an iteration was the preconditioner. In a first attempt it now serves for a period of three iterations, in which the steps do not change anyway. We also tried to narrow the window, since each of its 15 bits costs 4% of an iteration.
The table has the first attempt alone, with the large schedule's 147 iterations: its loss, and after the slash the sweeps that it needed. A factor of two is noise, and on `deep` more.

| | Gates | regions, 400,000 | wild, 400,000 | nightly, 400,000 | wild-payments, 100,000 | deep, 20,000; two seeds | Sarafu |
|---|---|---|---|---|---|---|---|
| Before | | 4.6e-6 / 6 | 5.0e-6 / 6 | 2.5e-6 / 3 | 1.4e-7 / 7 | 1.3e-3, 4.4e-3 | 4.5e-5 / 11 |
| Once a period; its memory halves first | −7% | 7.4e-6 / 4 | 9.3e-6 / 5 | 5.9e-6 / 4 | 1.3e-6 / 6 | 6.2e-3, 3.5e-3 | 3.6e-5 / 10 |
| **Once a period; the last two are remembered whole** | −7% | 5.2e-6 / 6 | 5.8e-6 / 5 | 4.2e-6 / 3 | 2.3e-7 / 6 | 2.1e-3, 6.7e-3 | 5.3e-5 / 13 |
| The second row, an iteration late | −7% | 1.1e-5 / 6 | 1.2e-5 / 6 | | 2.8e-6 / 8 | 4.9e-3, 3.0e-3 | 4.1e-5 / 11 |
| … every other period | −9% | 2.8e-5 / 7 | 1.7e-5 / 4 | | 5.3e-6 / 8 | 7.4e-3, 8.8e-3 | 8.3e-5 / 14 |
| … with two bits less in early epochs, and one in the middle | −10% | 2.0e-5 / 7 | | | 1.2e-4 / 7 | 1.9e-2, 4.6e-3 | 4.8e-5 / 12 |
| … with a window that reaches half as far | −9% | | | | 1.5e-6 / 7 | 7.2e-3, 9.7e-3 | 9.4e-5 / 12 |
| … with 126 iterations, for comparison | −18% | | | | 1.2e-5 / 8 | 1.5e-2, 2.9e-2 | 8.6e-5 / 14 |

**The chosen row does lose a little more,** up to two millionths on the ordinary economies. We had guessed that the early epochs need no precision. They do: small accounts that vanish there cost `wild-payments` a thousand times the loss.
Narrower words are no better a bargain than fewer iterations, so the window stays.

**We first used it everywhere, and that was too much.** Over six draws of the coins, on the large schedule, a line of 10,000 firms lost 1.2% where it had lost 0.9%, and the cause was the short PDHG of the attempts in cells.
A river lost 10.4% against 9.6%, and a plane the same either way. So those attempts measure in every iteration again, at 800 ANDs an invoice. So do cooperatives of under 64 firms, whose gates take no time.
(On 500 random graphs of that size, 13 lost over 1e-6 either way, and one over 1e-4. But one of the tests' own hard graphs lost 2e-4.)

Where the first attempt only just balances, any change tips it one way or the other. With the large schedule forced on 10,000 firms, `deep` cleared nothing before and 98% after, and `uniform` with amounts of any size 98% before and 1% after.
Neither gets that schedule at that size. We did not measure how often this happens at full size.

The rest is exact. The Newton step's divisor is decoded once for each measure. Our first test for a quotient that is too large then waited for that, and made an iteration with a new measure five layers *deeper*.
It now compares the two lengths directly: `b` has more bits than `a` exactly if `a < b & !a`. One bit of the sum shows an overflow of the window either way. And a gate on two values that a firm has spread over its accounts now runs once for the firm, which the recorder sees by itself.

| Not built (estimates) | Why not |
|---|---|
| Stale prices, so that an iteration's wide half overlaps its narrow half | A delayed loop needs steps half as long, and so twice the gates. The row "an iteration late" shows what even a stale *preconditioner* costs. |
| Carry-save sums for hubs | With free XORs each layer halves the terms, but the last adder and the comparison after it take back half of the gain: 5 layers of 82 |
| Carries that skip two bits, in the accounts' adders | 5 layers for 13 gates an account, which is no gain |
| Positions in each account's own scale for a period | 115 gates where there are 91 |
| A working set of accounts | A creditor's share of it has a secret length, so each sum needs prefix sums and two more routes. Perhaps 30% of the late epochs. |

## Sweeps

- **The tour needs one route of 2*n* rows, not 4*n*.** In the order of the firms, each stop's successor is at the place after that of the stop before it. So a stop fetches two names, and hands one to its neighbour.
- A parent adds only the low three bits of a child's place, and sends the carry along. The child adds it, once for each firm.
- The next sweep's excesses are added up in the same ripple as this sweep's last additions.
- What counts as a thin arc follows the cell's mean imbalance, which took 107 layers to find. It is now found beside the flood, and used a sweep later, except around two-way sweeps.
  On eight economies, with two lengths of PDHG, no loss changed by more than a sixth and the sweeps needed went both ways, by at most two.
- Walking the opened tour took a quarter of a second, in cache misses.

**A pass of five layers failed.** A firm would tell its neighbours at once if an *odd* number of its arcs fired, and else a pass later. We expected no harm, as a lone arc is never late.
But `nightly` then needed 8 sweeps in place of 3, and `regions` 9 in place of 6. The opposite, seven bits of code in place of three so that hardly any firm is late, gained nothing that we could measure.

A pass also costs more than its count says. It is one exchange of one bit, but that takes ten hops over five million rows: about 0.2 s far apart.

## The join and the ending

- Only the debtor's side adds up capacities. The creditor's gets them along the route.
- One comparison says both whether the counterparty rises and whether it stays.
- **No permutation between slots.** The debtor learnt its setoffs along a route of 26 million rows, which was one of the longest steps of a night. Now each payable keeps the low bits of its match's position,
  and is told at which position its account's flow ended and how much that invoice got.
- The scale of a cell needs only the signs of 88 sums, so only those go back to the firms.
- The auditor's four roundings differ from one common gain by at most two, so one long multiplication serves for all.

**Overlapping the sort's picking with its gates failed** (`4b6fa8b`). A level takes 4 s far apart, of which its bytes need 2.6. We cut it into chunks, and picked the rows of one while the last was compared.
Five members at full size, far apart, took these seconds for full levels, in turn:

| | Layers | |
|---|---|---|
| **One piece, by a ripple** | 93 | 4.7, 4.1, 4.0, 4.0 |
| Two chunks, by ripples | 172 | 6.1, 5.8, 5.3, 5.4 |
| Four chunks, in `√(2n)` layers each | 66 | 4.7, 4.4, 4.1, 4.1 |
| Seven such chunks | 105 | 5.3, 4.5, 4.5, 4.6 |

A full level's layers are so wide that the links hide their trips, and each chunk lets the links run dry once more. Smaller levels do gain from the shallow comparison: 2.7 s against 3.1 and 3.3, for 16 million pairs. So it is used up to there.
Adding up the accounts now takes 16 s, and took 25. The shuffle before the sort (42 s) and the way back (36 s) are as long as ever.

We looked again for a join without a sort, and again found none. Either side's keys could be opened under a pseudo-random function, since they are distinct. But whoever sees both learns how many match, and any two servers may collude.

## Padding

With one invoice a pair the cost is not padding: 6% of its accounts are. It has 2.3 times the real accounts of `market`. [The argument](../join/padding.md) that no circuit can skip a shape's accounts still stands,
and an account must be held at both ends, since each firm's sums are over public segments.
