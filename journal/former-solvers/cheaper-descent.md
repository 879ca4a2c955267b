# A cheaper descent

## The problem

At 400,000 firms the descent took 614 s of a 26-minute run: 37,700 counted ANDs an invoice and 28,400 layers, or 316 ANDs an account and 109 layers in each of 260
passes. A step of the run was a whole epoch, so a failure threw away up to two minutes. [The search](solver-search.md) had shown that fewer passes lose value. So we
kept the passes and made each cheaper, now that a XOR of products costs the traffic of one AND.

Losses here come from an integer-exact simulation at 40,000 firms unless we say otherwise, in millionths of the optimum, as *geometric mean / worst*. A factor of two is noise.
Many comparisons were made on forms of the pass that came before the last. Costs come from the circuit.

## Short steps

A step is now about 32 million passes times accounts: five or six passes at full scale, and a whole epoch below 1.2 million accounts. The window lives in the vault.
Its tops, classes and bases are sealed once an epoch, and only positions and per-firm numbers at each step. No other test is large enough to end a step within an epoch, so one
cuts a small run after every pass and compares the vaults.

## Where a pass goes

On `market` at 40,000 firms, for each account, averaged over the 260 passes. Each line's layers are what it takes alone; together they overlap.

| Line | Counted ANDs | Layers |
|---|---|---|
| Send prices, and take their difference | 35 | 15 |
| Scale the gain, move the flow and stop it at its bounds | 55 | 16 |
| Send positions and free flags | 26 | 3 |
| Sum positions | 25 | 25 |
| Sum steps | 20 | 21 |
| Newton step | 17 | 47 |
| Open and close windows | 18 | 6 |
| In all | 197 | about 66 |

On `circle` at 40,000 firms the whole phase went from 32,169 ANDs an invoice and 27,304 layers to 22,008 and 18,865. About 2,400 and 2,000 of those are the work before the first pass.
Counting every product, as the CPU must, it is 30,655: no more than before.

## What we changed

**No waits between adders.** Ripple adders overlap, since each needs its low bits first. Whatever looks at a number's top bit makes the next adder start afresh. A pass had
four such waits: saturating the gain, stopping the flow, dividing, and adding the price with look-ahead. Now it has two. The gain is no longer saturated at 1. It acts in full
up to 4, and beyond that the flow jumps to the end of its window, where it would nearly have gone anyway. That flag is needed only when the flow is stopped. Price, exchange, gain and
position are then one long ripple.

**Fewer bits.** We had never asked how many the loop needs. Seven `circle`s and seven `deep`s, one change at a time, the last four on top of 6 bits and no dither:

| Change | circle | deep | sarafu | |
|---|---|---|---|---|
| None | 436 / 1,380 | 5 / 506 | 2.5 / 7 | |
| 6 fraction bits in a gain, not 7 | 436 / 1,530 | 8 / 476 | 2.1 / 9 | |
| Rounding to nearest, not a dither | 431 / 1,280 | 6 / 495 | 3.1 / 9 | taken |
| No sign bit in a position, so that "free" means "not stopped" | 432 / 1,390 | 3 / 506 | 2.3 / 7 | taken |
| Windows that reach half as far | 505 / 1,360 | 79 / 1,050 | 24 / 42 | |
| Narrower ranges of steps in the first six epochs | 457 / 1,360 | 57 / 3,430 | 15 / 62 | |
| 5 fraction bits in a gain | 447 / 1,330 | 3 / 469 | 2.3 / 3 | taken |
| 4 | 444 / 1,230 | 10 / 503 | 5.2 / 8 | |
| A unit twice as coarse | 433 / 1,250 | 3 / 480 | 3.6 / 11 | taken |
| Four times | 463 / 1,190 | 4 / 501 | 5.1 / 33 | |

Prices keep 8 fraction bits in place of 10, and the anchor is kept only from the epoch before it first pulls.

**Look-ahead and momentum nearly cancel.** The old step looked half a pass ahead and kept a quarter of its velocity. As a filter that is (3/2 − z/2) / (1 − z/4), which is
close to 3/2 × (1 − z/8). So a firm now takes a longer step, and takes an eighth of it back in the next pass. Two adders of 30 bits, the factor of 9 and the velocity went away.
The eighth is narrow: with none `nightly` loses 4,900, with a sixteenth 38, and with a quarter `deep` loses 1,100.

**A memory without adders.** The slow average of the stiffness is now a bitwise OR that halves every fourth pass, of which only the highest bit is used. The rate hardly matters.
With no memory at all, `circle` lost 345 against 267, and `regions` 0.6 against 0.1.

**One-hot shifts.** The gain's shift by class and the division are one gate for each bit of the result. Shifts by a window's unit go by octal digits: one stage of 44 ways would have
saved a few more gates for nearly three times the products. Each window opens while the last one closes, which saved 800 layers.

**Shorter early steps.** The first four epochs used to give an account twice the step, for its size, of the later ones. Without that exception `circle` and `deep` both do better. We found it by accident, as a
control in another experiment.

## What it does to the cleared value

| Economy | Instances | Before | After |
|---|---|---|---|
| circle | 32 | worst 1,420; two over 1,000 | worst 998 |
| deep | 16 | 16 / 662 | 5 / 304 |
| sarafu | 4 slot orders, two of them mirrored | 3.2 / 13 | 1.0 / 2.0 |
| nightly at 400,000 | 1, two or three runs | 0.2 | 0.5 to 0.9 |
| regions at 400,000 | 1, two or three runs | 0.2 | 1.0 to 1.1 |
| Amounts over 300, at 4,000 firms | 22 | 0.02 / 2.6 | 0.1 / 13 |

So the hard economies gain hundreds of millionths, and **the large ordinary ones lose up to one**, against the ten that we allow. No single change is behind that: on `regions`, the old precision gives 0.4 and the old early steps 0.5.
**`circle` still has no margin.** Its latest balance is at round 172 of 230, and was 201.

## A correction at full size

The table above is for the pass as it first landed. Then the circuit lost 2.0 on `market` at 400,000 firms (seed 101), where the old one had lost 0.01. The simulator reproduced it, and
the cause was the shorter early steps: we think that the very largest accounts did not get far enough. So above 8,192 firms the first epoch has its long steps back. That alone
lost 1,440 on one `deep`, so the next three epochs have windows twice as wide. It costs 1% more gates. **Seed 101 of `market` has now been used for tuning.**

| Economy | First form | Final |
|---|---|---|
| market at 400,000, seed 101, in the circuit | 2.0 | 0.27 |
| regions; nightly at 400,000 | 1.1; 0.5 | 0.66; 0.64 |
| deep, 16 instances | 5 / 304 | 6 / 279 |
| circle, 32 instances: worst loss, latest balance | 998, round 172 | about 1,000, round 173 |
| sarafu, in the circuit | 1.1 | 1.9 |

The worst `circle` is on our limit, and so is its balance. On that `market` the phase now counts **25,977 ANDs an invoice and 20,005 layers**. We aimed at 25,000 and 18,000, and missed both.

## Wrong guesses

- **We tuned on the hard economies alone, and went over the edge.** The first form used factors of 3/2, 5/4, 1 and 1 for the divisor's two leading fraction bits, and was as good as the last on every economy of 40,000 firms.
  At 4,000 firms `tiers` then lost up to 204, and amounts over 300 up to 898, where the old step lost under 3. Any small cut in the loop's gain cured it, so we take it for the shortest wave ringing. A factor of
  3/4 in the last place costs `deep` least. Cutting further lost 2,100 on `deep`, and one `circle` did not balance.
- Letting a large imbalance raise the divisor, in place of cutting the quotient off, saves a thermometer. With that and one less look at the divisor's bits, three quality tests failed.
- Optimal prices differ by whole numbers, so a pull towards the nearest one should damp even the longest waves. It does help `nightly`, but in seven variants `circle` lost 1.2 to 2.4 times as much and sarafu up to 11 times.
  We think that it pins a long wave in the wrong place.

## Refused, because value comes first

| Idea | Saves | Costs |
|---|---|---|
| 14 passes in the last epoch | 4% | `nightly` at 400,000: 1.6 |
| That, and two classes of step in the last two epochs | 6% | the same, and one `circle` over 1,000 |
| Nine epochs, 240 passes | 7% | `regions` at 400,000: 2.7; a `circle` balances at round 205 |
| 22 passes in each of the first four epochs | 7% | one `deep` 1,400 |
| A first epoch that reaches half as far, and the second too | 1% | one `deep` 3,470 |
| Half the step in the fifth and sixth epochs | nothing | The eight worst `circle`s 459 / 872 against 678 / 998, but `deep` 23 / 734 against 10 / 304 |

## Counted on paper, and not built

- **Carry-save sums.** A ripple tree is as deep as its result is wide, however many levels it has, and its low bits come early. Carry-save needs 14 layers and then 5 for a hub, against 21 to 26, and gives up the
  head start that makes the thermometers shallow. It would gain about two layers.
- **Sending the move, not the position.** Three bits fewer, but a subtraction to find them, and jumps do not fit.
- **Sending only a price's low bits.** Following the high ones at the far end costs the gates that it saves.
- **A position in its own account's scale.** A shifter at each end costs what the narrower words save.
- **Steps as counts by class.** Adding the counts up at each firm eats the gain.
- **Narrow words for small firms**, apart from the hubs: about 2%, for running the Newton step twice.

## Against our aims

These remarks go with [the table of losses](the-former-solver.md#how-much-it-clears), which was measured at 42e7200. The sparse economies were measured at 37e15fd.

- Our aims were a loss of 1e-5 on the first four and Sarafu, 1e-3 on the others, 90,000 ANDs and 60,000 layers. A [sum of products](../five-of-seven/sums-of-products.md)
  counts as one AND, as it does on the wire. Counted apart, market has 94,236, which would miss that aim. Sarafu costs more for each invoice because its books are mostly padding.
- With the settlement cut off after 172 of its 230 rounds, circle, deep, wild, the twisted markets, Sarafu and the four at 400,000 firms all lost just as much, so they balance with a quarter to spare.
- **Circle has no margin.** In a simulation of 32 seeds, one lost 1.0e-3 and one balanced in round 173.
- **Large ordinary economies lose more than they did** before the descent was made cheaper. On other seeds, market lost 9e-9 and regions 5e-7, and Sarafu 8.5e-7.
  The worst cases of deep and circle became smaller.

With the earlier solver, `until-optimal` was exact and certified at 400,000 firms (3 to 10 blocks, which is 2 to 5 times the gates), and with a chain or a ring of 200 firms added.
