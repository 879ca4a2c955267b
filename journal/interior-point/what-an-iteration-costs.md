# What an iteration costs

10 January 2027.

**The problem.** The descent was 1,598e9 of a full-size night's gates, and the aim was 1,000e9. This page is about the price of one iteration, probe and mend, and not about their number.
**It fell to 1,527e9 gates, from 265 to 254 GB a member, which misses the aim.** No line of the ledger has much to spare, and most ways to send less take more trips.

## The ledger

We labelled each gate and each pass with the stack that recorded it, and counted step 15 of 32 in `costs -- 400000`. It has the widest prices, 47 bits, with 11 iterations and 4 rounds, on 5.7 million accounts a side.
A moved bit counts as two gates. `ledger-of-gates.patch` has the labels, and needs line tables and `unsafe`. These are millions, before this page's changes.

| An iteration | Gates | | Once in a step | Gates |
|---|--:|---|---|--:|
| Prices to the payables | 545 | | Weights and windows | 2,300 |
| Gains | 280 | | Firms' divisors | 670 |
| Shifting them | 380 | | The probe, with 2 samples | 2,470 |
| Adding and clamping | 180 | | Quads' orders, and the base | 1,060 |
| Trials to the receivables | 105 | | First trials, and the move | 1,380 |
| Quads, with 3,600 million products | 410 | | The cut | 1,520 |
| Firms' sums | 160 | | 4 rounds: ranks | 2,020 |
| Subtrees' sums | 320 | | Choices | 1,180 |
| Steps | 300 | | Guards and places | 3,160 |
| Ancestors' sums | 230 | | 5 tours, two thirds of them tags | 3,020 |
| Momentum and prices | 105 | | | |

The step had 32.6e9 gates, 95e9 products and 9.7e9 moved bits. Those bits were 36% of its bytes, and telling or skipping kings 7%.

## What each change gains

Each row is the same step, with the changes above it.

| Change | Gates, 1e9 | MB a member | Trips | A pilot's step, MB | Same result |
|---|--:|--:|--:|--:|---|
| None | 52.17 | 8,646 | 4,783 | 61.6 | |
| A price's move is added up once, and a quad's word ends at the greatest capacity | 51.41 | 8,524 | 4,759 | 61.4 | Yes |
| A shift finds its overflow by a check of 7 bits | 48.98 | 8,174 | 4,726 | 59.3 | Nearly always |
| A long vector's thermometer goes by pairs | 48.67 | 8,131 | 4,737 | 59.3 | Yes |
| Eligibility is the top bit of a round's key | 48.50 | 8,115 | 4,733 | 59.3 | Yes |

Those made the whole descent 1,507e9 gates. The check then got 11 bits, for 1,527e9. A pilot's descent now has 5.93e9 gates and 1,834 MB.

## Overflow by a check

A trial needs ten bits of a gain, from a secret place, and whether any higher bit is set. That OR took 44 gates an account. An exact one cannot take much less than a gate a bit: our best had 38.
But the remainder of those bits by a polynomial of degree *k* is linear. So choosing it by the shift is *k* sums of products, and testing it *k* − 1 more gates.

It finds every overflow of up to *k* bits. It misses one in 2ᵏ of the longer ones, and then the trial or the step has the right direction and is too short. Both ends of an account still get the same trial, so sums stay exact.
An account is that far only if its gain has risen to thousands of times its slack within a step. We ran the model with a check of 7 bits and with an exact OR, on the same coins:

| Economies | Pairs of runs | With a miss | Ending differently |
|---|--:|--:|--:|
| Held-out economies and attacks of up to 100,000 firms, once each | 432 | 17 | 4 |
| Rings, ties, tubes and all that had a long overflow, four times each | 440 | 88 | 11 |

Ordinary economies had no miss. The two that differed by more than a millionth got more coins:

| | Runs | Inexact with the check | With the OR |
|---|--:|--:|--:|
| `supplied`, 40,000 firms | 20 | 9 | 10 |
| `ring-in-bands`, 40,000 firms | 245 | 14 | 13 |

The worst pair lost 62% with the check, and was 200 cents out of balance without. Its ring had collapsed to a twentieth before the first miss that changed a trial, and 17 trials of 74 million then decided whether it grew back in time.

We first took that for noise, and merged 7 bits. But of the 16 pairs on that economy that we found to differ, 12 ended worse with the check. That proves little, and still we would not pay for gates with it.
**So the check has 11 bits.** We ran 15 of those again, and none had a miss, nor did 122 more on the 61 economies that had shown a long overflow.

## What failed, or was not built

The 604 stages of a full-size descent on rented machines fit 0.77 s for 1e9 gates plus 12.7 ms for a layer. So layers were half of its time, and a trip was worth about 10 million gates. Figures are for that step, and calculated unless they are said to be counted.

| Idea | Outcome |
|---|---|
| Both stops of a firm carry half of its number, where one carried zeros or was dropped (`half-a-number-a-stop.patch`) | Counted: 97 MB less, and 80 trips more. That is no gain. |
| Lanes hear each other's totals at every bit, which spares the running sums' second adder | 1.1e9 gates less. But non-receivers could not run ahead, for about 1,200 more trips. |
| The walk in one lane, or in two that run towards each other | The same gates, but one core then takes as long as their bytes did, and shards do not share it. |
| Both ends cut a window out of their prices, and only that travels | 14% of an iteration in the widest steps, and half of that in others. Sign and overflow then wrap around at a bound that long circles break. Making them exact costs the gain. |
| Increments of prices; their high bits in every second iteration | Adding them to the last gain costs what the pass saves; 3%, and wrong for long circles. |
| A gain shifted in one stage | 13 gates an account less, for 520 more products. |
| Winograd's inner product for the wide selects | Half of their products. But a product costs 0.16 ns and each distinct operand 0.25, and its operands are all distinct. |
| Sums of eight, within a side; over both sides | 13 million of an iteration; 55 million, less 18 for their order, with 24 more layers. Most books have 4, 8 or 12 accounts a side. |
| Steps in floating point | 270 gates a firm against 290. |
| The probe's sums by quads | 0.2e9 |
| The cut's tour from the old one, by swapping successors | 0.95e9, for a second kind of walk in the trusted core |
| The windows and the quads' orders beside the mend | About 100 trips, or 1% of the time. It is worth building. |
| Ranks of 12 bits in all rounds but the last | 0.5e9. Pieces of a long path would tie, and that is where a mend is weakest. |
| A short table of heavy accounts, for the iterations or the mend | Not built. Its route costs about 4e9, and firms' work is a third of an iteration anyway. Equal gains leave it no public bound. |

## What stands in the way

- **The width of a price.** A near tie needs 23 fraction bits and a long circle 24 whole ones, in one economy. Each bit costs about 21 million gates and a trip in every iteration.
- **Two ripples.** The running sums along the walk take a trip for each of their 62 and 51 bits, which is 113 of an iteration's 260. Their carries depend on all earlier rows, so they cannot look ahead. A masked opening costs eight gates a bit.
- **A new forest costs 1.3e9 gates,** whatever has changed: 21 bits go both ways along every account so that each child learns its place, and two routes need tags.

So a much cheaper descent needs fewer iterations and mends, and not cheaper ones.
