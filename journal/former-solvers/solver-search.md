# The search for a cheaper solver

Every figure here comes from an **integer-exact plaintext simulation**, scored against the optimum that OR-Tools finds. Gates and layers are
**estimates** from a cost model, not counts from a circuit, and leave out the join and the final check. "Loss" is the share of the optimum not
cleared. Most comparisons are one run a cell on three to thirteen economies, where a factor of two or three in loss is noise.

The search had two parts. The first ended with a short schedule for large cooperatives and a long one for middling ones. We rejected that, and
[the second part](#one-schedule-for-all-large-cooperatives) describes the schedule that the circuit now has, with counts from the circuit.
The settlement has since been [made cheaper](a-cheaper-settlement.md).

## The problem

Two oblivious solvers were known. Alternating relaxation is exact if left to run, but its fixed schedule costs 151,000 ANDs an invoice and over
100,000 layers. A primal-dual (PDHG) warm start followed by push-relabel costs about 40,000 on invoices merged by partner, and 68,000 layers. But it
has one scale and fixed windows: a triangle of 10^9 cents made it lose 43%, and it does not balance `circle`. An unbalanced night clears next to
nothing, so we ranked robustness above the last fifth of the cost. We aimed at 25,000 ANDs and 30,000 layers, and **missed both**.

The model: 12 pairs a firm plus 15% padding; adding, comparing or selecting w bits is w ANDs, a sum over a firm's slots w a slot, an exchange 2w.
At 12 million invoices, 1 Gbit/s and 20 ms, a thousand ANDs an invoice and a thousand layers each cost about 20 s.

## What we chose

1. **Tighten.** Four times, cut each pair to what its debtor can receive and its creditor can pay.
2. **Glide.** Ten epochs of PDHG on a narrow window of the flows. The window's unit is a secret number. It follows the typical amount (the top
   eighth, which giants cannot move), or starts at the largest amount and falls three bits an epoch, whichever is coarser. Firms divide by
   shifting. In the last epochs each price is pulled towards its own running mean.
3. **Settle.** One more window, whose grain is chosen so that the largest imbalance fits. Short *tides* push surpluses and pull shortfalls in turn,
   each firm along one slot a round, on costs fixed by the glide's prices.

Above 131,072 firms that is about 43,500 ANDs an invoice and 42,000 layers: the old warm start's gates, six tenths of its layers, and far less
weakness for scale.

| Economy | Firms | Instances | Worst loss | Latest balance (round) |
|---|---|---|---|---|
| market | 400,000 | 3 | 5e-8 | 30 of 96 |
| tiers | 400,000 | 3 | 1e-7 | 45 of 96 |
| regions | 400,000 | 5 | 4e-6 | 61 of 96 |
| nightly | 400,000 | 4 | 3e-6 | 52 of 96 |
| nightly, regions x300 | 400,000 | 2 | 3e-6 | 53 of 96 |
| wild; deep | 400,000 | 1; 1 | 3e-6; 3e-3 | 32; 58 of 96 |
| market with a triangle near 10^12 | 400,000 | 1 | 5e-5 | 45 of 96 |
| sarafu | 37,677 | 1 | 1e-6 | 67 of 290 |
| market, tiers, regions, nightly | 40,000 | 25 | 1e-6 | 43 of 290 |
| deep | 40,000 | 18 | 5e-4 | 129 of 290 |
| circle | 40,000 | 20 | 8e-4 | 210 of 290 (the others 137 to 163) |
| wild, giants, x300, /300 | 40,000 | 14 | 7e-6 | 28 of 290 |
| market with a triangle near 10^9; 10^12 | 40,000 | 3; 3 | 1e-9; 5e-6 of the market alone | 36 of 290 |
| amounts from 1 to 2^36; two scales 10^5 apart | 40,000 | 1; 1 | 5e-8; 1e-5 | 60 of 290 |
| market, tiers, regions, nightly, wild, circle; deep | 4,000 | 42; 7 | 1e-6; 3e-4 | 55 of 108 |
| the same; deep | 400 | 18; 3 | 3e-6; 1e-2 | 39 of 68 |

At 400,000 firms two instances of each of the first four economies were never used for tuning. The schedule for 40,000 was lengthened from 246 rounds to 290
when a fresh `circle` balanced at 210; six further fresh seeds then balanced by 161.

## What mattered, in order

**Pulling prices towards their running mean.** The trace of `deep` showed the imbalance stuck at 15% for three epochs: a slow wave, frozen at a
random phase when the steps shrank. The pull damps it, and costs only per-firm gates off the critical path. At equal cost (40,000 firms):

| Pull | nightly | regions | deep | sarafu |
|---|---|---|---|---|
| none | 2e-6 | 2e-6 to 1e-5 | 1e-4 to 2e-4 | 2e-5 |
| 1/16 from the first epoch | 6e-9 to 3e-7 | 5e-7 to 2e-6 | 4e-3 to 1e-2 | 2e-4 |
| 1/8 from the seventh of ten | 2e-9 to 5e-9 | 3e-7 | 2e-6 to 1e-5 | 1e-5 |

Early on, prices have far to travel and the pull only holds them back. `circle` likes it later still (7e-4 at worst from the ninth epoch, 1e-3 from the seventh).

**One grain instead of coarse-to-fine.** We first gave each finishing tide its own window, coarse while a large imbalance remained and fine
afterwards. It looked the obvious way to be free of scale, and it was our worst guess. Each change of scale wakes the dust at every firm and needs
another trip across the graph. With a ring of 20 invoices near 10^12 cents, or of 50 near 10^9, grafted on `market` at two sizes, all four runs
ended unbalanced after 220 rounds. Heavier penalties on thin slots, graded penalties, more headroom and wider words each rescued two at most, and
holding the glide's scale up by feedback three, or all four at the expense of `deep` or `circle`. Choosing one grain and dropping what lies below it balanced all four (101 to 162
rounds), needs one window instead of seventeen, and gives up value only in proportion to an imbalance that was going to cost value anyway.

**Many short tides.** On `regions` at 400,000 firms, tides of 7 rounds balanced at round 82, of 5 at 68, of 3 at 59 and of 2 at about 50 (other
things changed a little between these). Turning round is what merges the lumps. This was affordable only once a tide no longer opened a window.

**The edge of stability.** A price step is a Newton step with look-ahead and momentum. Look-ahead 14/16 in place of 12/16 raised the loss on
`nightly` from 3e-6 to 2e-4; no momentum raised it from 1e-5 to 3e-4 and left `deep` unbalanced. A power-of-two divisor spreads the loop gain over a factor of
two, so some firms ring while others crawl: `deep` lost 5e-3, against 3e-5 to 4e-4 with true division. One bit of mantissa recovers nearly all of that, and with
it the best constants were a half and a quarter, which are free.

**Dust.** A floor of 5e-5 on `tiers` turned out to be one cent left on every saturated pair, because the last window rounded rooms down. The glide now
rounds rooms up and is cut back to the amounts at the end. Four fraction bits take amounts divided by 300 from 6e-5 to 3e-6.

**Tightening.** With 0, 1, 2 and 4 passes sarafu lost 3e-4, 3e-5, 9e-6 and 2e-6. Presumably a large invoice at a dead end gets a step that is all noise. Eight gained nothing more.

## Simplifications that cost nothing

| Dropped | Evidence |
|---|---|
| Racks of 16 slots and prefix sums in a push | One slot a firm: 35 to 53 rounds against 36 to 55 on five economies |
| Updating prices after each tide | sarafu 8e-6 against 9e-6, regions 4e-7 both |
| Recomputing "thin" after each push | Once a tide: within noise, and it saves two comparisons a round |
| Averaging prices for the finisher | 9e-6 against 1e-5 on `nightly` at 400,000 |
| Fifteen or more epochs | Ten are as good at equal cost; seven are worse on `regions` (1e-5 against 3e-6) |
| Labels that wait for the push | Running them side by side takes 10 to 20% more rounds and 37% fewer layers |

## Tried, and no better

| Idea | Outcome |
|---|---|
| Tuning the old structure by CMA-ES (25 parameters, some 300 candidates) | It stayed close to where it began. The gains came from structure. |
| Steps adapted to each pair's last movement | Equal or up to 10 times worse at equal cost: the wider words eat the gain |
| Steps shrinking near a bound | No change |
| Momentum on flows; over-relaxation | Two times better at best, for a tenth more gates; often unstable |
| Restarting from an epoch's average | Up to 6 times better on some economies, but `deep` 1e-2 and sarafu 3e-4 |
| A stiffness one pass old, or summed every other pass | `nightly` 3e-4 and 1e-4 against 2e-7: it must rise at once |
| Holding the scale while the largest imbalance is large | One firm can hold it for all: `market` 1e-3. A loose guard does nothing. |
| The scale falling 5 or 8 bits an epoch from a giant | An economy of two scales ended unbalanced |
| Rounding offsets for each slot or each price | No change |
| Step classes a factor of 2 or 16 apart, in place of 4 | No better, and up to 2e-4 on `wild` |
| Steps twice as large again | `deep` does not converge |
| One root that absorbs everything | `circle` 250 rounds against 192; probably the paths near the root fill up |
| Sinks that stay sinks for a whole tide | `circle` unbalanced |
| No penalty on thin slots | `tiers` 53 rounds against 28 |
| Letting open slots keep negative costs | `nightly` 68 rounds against 45, and more loss |
| Narrower finishing words (12 to 16 bits) | Fine on ordinary nights, and 1,000 to 3,000 ANDs cheaper, but no headroom for giants |
| Narrower glide windows (ranges 10 down to 2) | 2,400 ANDs cheaper, 3e-6 at 400,000; a range of 2 costs sarafu 5e-5 |

Considered and not simulated: an exponent for each pair (shifters at both ends cost what the narrower words save), labels of several bits (a minimum
over a hub's slots is too deep), a working set or an Euler tour for the tail (a new secret route each time), and shifting the window by one secret
bit an epoch in place of a full shifter (about 2,000 ANDs less, for a second mechanism).

## Where it falls short

- **Distance cannot be bought off.** `circle` at 40,000 firms needs about 140 rounds whatever we tried, now and then over 200. Economies of 8,193 to
  131,072 firms get 290 rounds for its sake, and so a *longer* schedule than the largest ones. A large cooperative shaped like `circle` or like sarafu
  needs that schedule too: on the short one `circle` does not balance, and sarafu loses 5e-5 and balances in the very last round.
- A chain or a ring of 200 firms grafted on `market` at 4,000 firms ends unbalanced. So, on the smallest schedule, do some bare ones of 40 firms and
  all of 80. We found no last resort that keeps most of the value: any cut makes a larger imbalance than the one it removes.
- A ring of 20 invoices near 10^12 cents balances, but loses up to a few per cent of the ring. We did not measure what its coarse grain costs the small firms.
- A triangle near 10^12 cents can swing for too long. At 4,000 firms 2 of 15 lost 7e-4 and about 1e-5 of the total (the others far less), all balanced. Halving the steps
  of the first two epochs cured those, but took `regions` at 400,000 from 4e-6 to 8e-6, so we kept the larger steps.
- There is no certificate, and amounts of a few cents lose about 1e-3 to rounding. Of 600 random graphs of under 40 firms all balanced, 550 were exact, and the worst lost 9e-3.

## One schedule for all large cooperatives

**Why not two.** The short schedule passed at 400,000 firms only because we had no `circle` and no sarafu of that size. A cooperative does not get
easier by growing, so a schedule that shrinks as it grows is fitted to our test cases, and a large ring of towns would have cleared nothing. Everything above
8,192 firms now has one schedule. We minimised ANDs an invoice plus 1.3 times layers, with the circuit's real costs in the model, and with each firm's
slots in random order, as in the circuit.

**The result.** The descent is the long schedule's: ten epochs of 26 passes. The settlement has 230 rounds in 24 tides (290 in 30 before), two label
passes a round (three), and a window of 19 bits (20). These are counted by `gridlock rehearse`, for the whole run:

| Economy | Loss | ANDs an invoice | Layers |
|---|---|---|---|
| sarafu, on the long schedule | 1.6e-5 | 460,745 | 79,298 |
| sarafu (mostly padding) | 8.5e-7 | 430,690 | 61,361 |
| circle, 40,000 firms, seeds 1 and 2 | 8.3e-4, 3.7e-4 | 78,615, 77,203 | 62,524, 61,976 |
| deep, 40,000 | 1.5e-4 | 81,893 | 63,466 |
| wild, 40,000 | 0 | 89,039 | 64,888 |
| market, 400,000 | 2.6e-08 | 91,135 | 67,143 |

So **we miss the target of 60,000 layers, and at full size narrowly that of 90,000 ANDs**. Every shorter descent that we tried lost too much on `circle` or `deep`, and value comes first. In the simulator:

| Economy | Instances | Worst loss | Latest balance (of 230; a quarter to spare is 172) |
|---|---|---|---|
| market, tiers, regions, nightly at 400,000 | 6 | 6e-7 | 77 |
| sarafu | 3 slot orders | 1e-6 | 73 |
| circle | 28, of which 8 fresh | 8.1e-4 | 160 |
| deep | 26, of which 8 fresh | **1.1e-3** (a fresh one; the next is 4.5e-4) | 119 |
| wild, giants, x300, /300 | 14 | 5e-6 | 35 |
| market with a triangle near 10^9 or 10^12 | 6 | 1e-7 | 43 |
| market with a ring of 8 to 50 invoices, up to 10^12 | 5 | 2.5e-3 | 203 |

We picked the best of some thirty settlements on the first 20 `circle`s, and its neighbours have worst cases of 170 to 210 rounds. Expect
an occasional `circle` with less than a quarter to spare. The simulator's towns are 80; a much longer ring will not balance.

The three smaller schedules did not change. Of 65 random graphs of up to 16 firms the circuit solved all exactly, and of 54 with 17 to 60 firms, 52 (worst 8e-6).

### What worked

**Fewer early tides, with longer floods.** On `circle` the first 36 rounds moved a third of the imbalance, because a flood of 12 or 20 passes reached only
the nearest firms. Going from 16 such tides to 10, with floods of 32, took the median from 172 rounds to 137 (at 18 bits). A flood pass costs about a tenth of a round.

**Counters that run a pass ahead.** A flood's arcs count down their lengths. Testing the sign that the previous pass left takes the borrows off the critical
path, for one more AND a slot: by our count, 7 or 9 layers a pass in place of 9 or 12.

**Finding out why the circuit lost twenty times what the simulator did on sarafu.** The circuit kept outflow less inflow, and the simulator the opposite,
so their shifts rounded opposite ways. Reversing every debt in the simulator reproduced it: 5e-6 to 1e-5 against 4e-7 to 2e-6, over six dithers. Rounding the Newton step, the
momentum or the opening imbalance to nearest did not remove the asymmetry, and we did not find its source. The circuit now rounds as the simulator does.
That is the direction which suits the one real economy we have; **its mirror image would lose about 1e-5**.

### Why `circle` is slow

A price wave crosses a town in several passes, since only an eighth of the trade leaves it. So the longest waves never die. While the steps
fall by four an epoch, the imbalance falls by only two, as an undamped oscillator's would. The 1 to 4 million cents that remain must be pushed up to
40 towns, one a round, in lumps as wide as the arcs, and the nearest match first leaves the furthest for last.

### Tried, and no better

| Idea | Outcome |
|---|---|
| Weight 0 from round 37 | 147 rounds on average, but 3 of 12 `circle`s lose over 1e-3. From round 1: 137 rounds, and 6 of 12. So we built no secret switch. |
| One, three or four label passes a round | 155 rounds with one, 147 with two, 141 with four. Three: 162 against 169, for 7,000 more layers. |
| Flooding only from large sinks, so that dust attracts nothing | 159 to 179 rounds against 163, over eight variants |
| Other penalties or limits for thin arcs | No penalty: 201 rounds against 147. Others within noise. |
| Windows of 14, 16, 18 bits in place of 20 | 179, 156 to 170 rounds against 147; 18 bits cost about ten rounds |
| Clamping losses at 7 and 3 for weights 4 and 2, for shorter counters | `deep` lost up to 30 times more. An arc that loses 20 a cent looks like a short cut. |
| Clamping at 31 or 63 | `deep` a little better, but not its worst case |
| Holding the step above the mean imbalance, secretly | A loose hold changes little. A tight one: `deep` loses 1e-2 and does not balance. |
| A slower anchor (1/32, 1/64) or a stronger pull | Worse everywhere; `deep` up to 1e-2 |
| Heights, passes and pulls for each epoch, by an evolution strategy (400 candidates) | 24 passes with a weak early pull suit `deep`, but 1 or 2 `circle`s in 20 lose over 1e-3, and they need 20 more rounds |
| Heights that linger in the middle, or short last epochs | `circle` as good at 24 passes, but 2 to 4 or more `deep`s in 18 lose over 1e-3 |
| 24 or 20 passes an epoch | 24: one `circle` and one `deep` over 1e-3. 20: sarafu 3e-5. |

Not tried: spraying an excess over all downhill arcs (sarafu balances by round 73 without it), a narrower window for the tail (`circle`'s lumps fill the
wide one), and moving surpluses and shortfalls in the same round.
