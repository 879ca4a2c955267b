# A longer descent, with wider prices

**The problem.** Four kinds of night got a wrong answer. Each has a test in `crates/clearing/tests/clearing`.

| Bug | Seen | Test |
|---|---|---|
| [The largest nights lack the guard against long bands](a-slower-opening.md#it-is-off-in-the-largest-nights) | Honest firms keep 97.5% | `decoyed_band.rs`. It gives a small night the schedule of 400,000 firms. |
| [A chain of 20,000 colluders](../bugs/a-long-chain-costs-honest-firms.md) | 84% | `long_chains.rs` |
| [A small night with a few giants](../bugs/a-small-night-with-a-few-giants.md) | 1.1e-5, which was 487,065 euros | `few_giants.rs` |
| [A long circle of honest firms](../bugs/a-long-circle-clears-nothing.md) | Nothing is cleared | `long_chains.rs` |

**The candidate** is applied, with [two more changes that it needed](longer-steps-and-a-lower-floor.md). *Today* on this page is aeb6ae80. The candidate changes only public counts and widths, so it opens nothing new.

- Prices have 24 whole bits and not 16.
- All nights of over 128 firms share one set of constants, with the slower opening.
- Those nights have 40 steps of 12 iterations. Nights of up to 16 firms have 28 steps and not 14, and those of up to 128 have 32 and not 16.

**Method.** *Model* is the descent on plain integers, with trees of its own and no sweeps. Its *imbalance* is what the last tree cannot carry, over the total. *Circuit* is a rehearsal, against OR-Tools.
"40 × 12" means 40 steps of 12 iterations on average, and today's is 28 × 9. *Coins* are the hexadecimal `--seed` of a rehearsal, or the model's own seed. We chose the candidate on the same economies that we list here, unless it says *fresh*.

## The small night

Its seven giant accounts start near the square roots of their capacities, and take four of the 14 steps to grow. Their rooms then shrink about four times in a step, from 5e11 cents. So the descent ends with rooms of 1e7, and the last snap takes only some of them to their bounds.
The tester had guessed that precision goes by the largest amount. It does not: the steps just run out.

| Model, coins 1 to 300 | 14 × 5 | 20 × 5 | 28 × 5 | 36 × 5 | 28 × 8 | Larger nights' constants, 28 × 9 | Those, 40 × 12 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Runs that are not exact and balanced | 186 | 0 | 0 | 0 | 0 | 1 | 0 |

Twenty steps would mend only that draw. So we drew random nights of half to all of a size, with 2 to 8 debts a firm of up to 22 bits, and a half to two giants a firm. In every second night those are all near 2⁴⁰, and otherwise of 30 to 47 bits.
These are the nights that the model does not clear to the cent. We did not measure by how much they miss.

| Firms | Seeds from 0 | Today | Longer |
|---|--:|--:|---|
| 16 | 1,000 | 216 | 20 × 5: 45. 24 × 5: 12. 24 × 8: 8. **28 × 5: 1.** 32 × 8: 0. |
| 128 | 200 | 79 | 24 × 6: 44. **32 × 6: 29.** 32 × 8: 27. Larger nights' constants and 40 × 12: 7. |
| 512 | 50 | 33 | 32 × 9: 19. **40 × 12: 9.** |

## The chain

**We could not repeat the 84%.** `tools/quality.py --economies regions/wrap --firms 1000 --seeds 3002` leaves 100.1% on aeb6ae80, and the coins of the old run were not recorded.
But the same economy fails with other coins. Of 0 to 10, bba and 3002, coins 3 leave 97.55% and coins 7 leave 98.67%. The other 17 leave over 100%.
In a port to Rust, the sweeps balanced draws 1 to 13 with coins 0, and draw 10 with coins 1 to 9 and 10 to 13. With one of those 13 coins, draw 11 left 97.8%, which is the test.

The chain carries 800 times as much as all honest firms. So an error of 1e-5 in the total is nearly 1% of theirs. The model's steps show three ways to such an error.

1. **Prices swing late.** With coins 10, the largest gain had settled at 2,626. From step 21 on it ran to 9,606, and the duality gap from 1e10 to 3e11. With coins 1 it stayed.
2. **The ties fill early and drain slowly,** as in a band. With a tie at every 25th firm and coins 3, the flow was 25% too large after 6 steps, and 5% at the end.
3. **Prices wrap around,** if the debts are a thousand times larger still. 9,900 gains were over 16,384 after three steps, and totals ended up to 26% short. In `wrap` itself, we saw no gain come near the limit.

| Trial | Result |
|---|---|
| Circuit: 29 sweeps and not 11, coins 3 and 7 | The sweeps now balance, and leave 98.6% and 98.8%. **So we were wrong to blame the splitting.** |
| Circuit: 40 × 12 with today's prices, coins 1 to 5 and 7 | All over 100.1% |
| Model, coins 1 to 24: today | Imbalance over 1e-6 twice, and at most 8.4e-6 |
| Model, coins 1 to 8, prices of 20 whole bits: alone; with trials of 15 bits; with gains of 11 fraction bits; with both | At most 8.8e-7; 5.8e-6; 5.0e-7; 9.0e-10 |

The harshest chain has debts of 7.5e10 cents, and a tie at every second firm. These are the model's errors in its total, against the runs that balanced.

| Change | Runs | Result |
|---|--:|---|
| None | 8 | Median 17% |
| No opening; 28 × 18; 40 × 9; 56 × 9; trials of 15 bits | 3 each | Over 9% in 1; 2; 3; 3; 2 |
| 48 × 12 | 1 | 41%. **More steps alone make it worse.** |
| A start at the fourth root | 3 | None fails |
| Prices of 20 whole bits; with gains of 11 fraction bits too | 8 each | At most 5e-3; 4e-3 |
| Those two with trials of 15 bits | 8 each | 5e-3; 2e-2 |
| Wider prices and gains, with 40 × 12; that with trials of 15 bits; with 28 × 18 | 6 each | 6e-7; 2e-7; 1e-7 |
| Wider prices and gains, 40 × 12, and a start at the fourth root | 6 | 8e-3, so that start only moved the weak spot |

On the chain with a tie at every 25th firm, the four variants of the last two rows were exact in 5, 6, 6 and 6 runs of 6. The one that was not erred by 1.4e-3.
Five more chains had 10,000 to 35,000 firms, and debts of 100 to 10,000 times a tie. Today's model left over 1e-6 in 3 of their 40 runs.

## The circle

We met it while looking for an honest band whose sweeps fail. The gains around a circle add up to its length, and at the optimum a few bottlenecks have them all. On the way there they overshoot: in one traced run to 22,563, where they end at 9,359.
Beyond 32,768 a gain turns into a loss. The gains then add up to less than nothing, and an empty circle looks optimal. We infer that, and have not traced a run that failed.

| Circle, with coins 0 | Today | Prices of 20 whole bits, and finer gains |
|---|--:|--:|
| 20,000 firms, each owing two of the next four | **0** cents, as with coins 2, 4 and 6. With 1, 3, 5 and 7, up to 1,007,129,284. | 1,007,128,640 |
| 20,000 firms, each owing the next two. The optimum is 728,092,562. | **0** | |
| 50,000 such firms, with more even debts | 5,529,880,583 | 5,570,672,315, with 40 × 16 |

The model, with coins 1, missed both zeros. On the third circle, with wider prices, it left 1e-4 with 28 × 9. It balanced in 9 runs of 9 with 40 × 12, 32 × 18 and 40 × 18. With finer gains too it did in 7, so we dropped those.

On the first circle, 24 whole bits alone clear 1,007,129,284 with all four coins that failed. 40 × 12 alone does with coins 0 to 2, so we thought it enough, but with coins 3 it clears **0**. The candidate mends that run too.
A port in which each firm's two creditors differ passed draws 1 to 4, so the test has 30,000 firms that owe the next two.
We chose 24 whole bits by calculation, so that a circle of a million firms may overshoot eight times. They cost 4% more gates and 3.4% more layers on the first circle.

**The candidate does not mend every length.** These are the model's totals and imbalances on a fresh circle of 200,000 firms that owe the next two.

| | Coins 1 | Coins 2 |
|---|---|---|
| 40 × 12 | 5,802,558,222; 7e-5 | 6,063,680,488; 7e-6 |
| 40 × 24 | 5,802,132,601; 0 | 5,802,132,319; 0 |
| 56 × 18 | 5,802,132,964; 0 | 5,802,132,437; 0 |

So we guessed that the iterations should grow with the logarithm of the firms. 40 × 24 would cost a full-size `regions` a calculated 1.2e12 more gates and 80,000 more layers. [That guess was wrong](longer-steps-and-a-lower-floor.md#long-circles).

## The opening at full size

`regions` has 400,000 firms, 12 million invoices and seed 901. Its optimum is 271,403,528,205 cents.

| Model | Coins | Imbalance |
|---|---|---|
| Today, without the opening | 1; 2 | 4.9e-8; 0 |
| With it, 28 × 9 | 1 | 8.4e-7 |
| 36 × 9 | 1 | 2.8e-7 |
| 40 × 12 | 1; 2; 3 | 7.9e-8; 0; 7.5e-8 |

We rehearsed only the last. So it is enough in that run, and fewer steps may be too.

Two thin economies of 400,000 firms miss the hundred-thousandth today. One is a random graph with 1.5 invoices a firm. In the other, firms on a square have three invoices each, within two steps. Both have log-normal amounts and seed 77.
With coins 1, the model's total on the first is 1.3e-5 short today and 2.8e-6 with 40 × 12. On the second it is 2.8e-6 short with an imbalance of 1e-6, and then 1.3e-7 with none.

## What the candidate gains and costs

All of these are of the circuit. Today's full-size figures are from earlier rehearsals, and those of `regions` may be of other seeds.

| Economy | Today | Candidate | Gates | Layers |
|---|---|---|---|---|
| Full-size `regions`, padded, coins 1 | Loses up to 2.5e-6, and 1.9e-5 with the opening | **Exact** | 1.54e12 to 2.39e12 | 93,700 to 143,000 |
| The full-size random graph, coins 0 | Loses 1.2e-5 | 2.3e-6 | To 1.19e12 | To 131,000 |
| The full-size square, coins 0 | Loses 1.4e-5 | 1.2e-7 | To 1.30e12 | To 132,200 |
| `wrap`, seed 3002, the same 19 coins | At worst 97.55% | At worst 100.1% | 4.95e10 to 7.73e10 | 68,900 to 111,700 |
| The small night, coins 13, with 24 steps where the patch has 28 | Loses 3.3e-6 | Exact | 4.0e7 to 4.9e7 | 18,200 to 28,300 |
| Its test, with 20 coins | Fails | Passes | | |
| The decoyed band on the full-size schedule, draws 1 to 8 | 98.0% in draw 3 | All over 99% | | |
| The chain's test | 97.8% | Over 99% | | |
| The circle's test, draws 1 to 3 | 0 in draw 1 | All over 99.9% | | |
| Lattices of 13,824 firms and single cents, draws 1 to 8 | The test fails | All over 99.9% | | |
| One of 46,656 firms, coins 0, with 40 × 16, 20 whole bits and finer gains | Loses 2.7e-3 | 3.9e-4 | 1.05e11 to 1.88e11 | 72,000 to 141,700 |

So a full-size `regions` costs 55% more gates and 53% more layers. The estimates for far servers stay under eight hours.

## What we did not build

- **The better of two solves** would double the cost. The first circle fails with half of all coins, so it would still fail a quarter of the time. And the larger total is the colluders', which says little of honest firms.
- **A second solve on what the first has left** would cost as much. It cannot take back a setoff, and a circle that cleared nothing would be the same problem again. It may still be the way to confine a failure of the sweeps.
