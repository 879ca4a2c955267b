# Trimming the solver

This is the design that lost to [the interior-point method](../../interior-point/the-interior-point-solver.md).

The patches make a full-size night five times cheaper. **They miss the target of 1.2e12 gates and 80,000 layers, and some hard economies clear less.**

| `market`, 400,000 firms, unpadded | Gates | Layers | Lost | Minutes near; far |
|---|--:|--:|--:|--:|
| Today, from `docs/quality.md` | 8.2e12 | 420,000 | 6e-7 | 193; 355 |
| **Patched** | **1.61e12** | **121,600** | 6e-10 | 38; 75 |
| Lean: 243 + 105 iterations, 14 rounds, 5 pivots | 1.20e12 | 81,300 | 4e-9 | 28; 54 |

Gates and layers are counted. Minutes are calculated, by `docs/size-a-server.md`. Every figure is one run, mostly on seeds used in tuning.
The lean schedule is not in the patches: it clears 65% of `band` and 70% of `loop-on-market`.

| Phase | Gates, e12 | Layers |
|---|--:|--:|
| Join, pairs, ending | 0.17 | 4,200 |
| Whole solve (348 iterations), clustering | 0.64 | 45,400 |
| Solve in cells (126) | 0.27 | 21,000 |
| One splitting (28 rounds), peeling | 0.28 | 34,000 |
| 12 pivots | 0.26 | 17,000 |

A night *without hubs* has under an eighth of its accounts in books of over 128. It gets a larger splitting table and another solve in cells: 0.53e12 and 127,000 layers counted at 105,000 firms, so **about 2.4e12 and 155,000 extrapolated**.
Small nights keep one or two short polishes. A hundred firms need 85,000 layers instead of 327,000, and 2,000 need 143,000 instead of 602,000.

## Quality

Shares of the optimum, or losses. "Forced" gives a small economy the schedule of 400,000 firms.

| | Today | Patched | Today, forced | Patched, forced |
|---|--:|--:|--:|--:|
| Five ordinary economies | 0 | 7e-7 | 0 | 4e-8 |
| `comb-beside-giants` | 101% | 101% | 48–93% | 89–97% |
| `tangle` | 100% | 100% | 72% | 100% |
| `river` | 8e-4 | 4e-4 | 2e-3 | 4e-4¹ |
| `plane`, any size | 2e-4 | **6e-4** | 3e-4 | **5e-4**¹ |
| `ladder` | 100% | 100% | 100% | **99.6%** |
| `band`, 1,000 firms | 100% | **99.4%** | 96% | 97% |
| `band`, 2,000 | | 99.7% | 99.6–100% | **82–90%** |
| `giant-band` | 96% | **64%** | 46% | **41%** |
| `ring-in-long-bands` | 0% | 0% | 0% | 0% |

¹ With the schedule without hubs.

- **At full size,** under a dense band, giants and a comb together, the market kept 98.3%. Of 30 awkward shapes beside it, 28 cleared over 99%, and the worst 96.8%.
- Of 90 honest shapes of 8 to 2,000 firms, one is under 99%: a band, at 98.9%.
- All attacks of `tools/attacks.py` but `ballast` left 97.9% or more (forced, one draw each, on an earlier build).
- **Worse:** under that triple attack, `uniform` with 100,000 firms kept 94%. Today's solver, cut to 16 pivots, kept 99.4%.
- **Worse:** a river in a night with hubs clears 97%. Colluders whose books fake hubs can impose the small table. In a plain model, a like table kept 5% of `uniform`'s flow.

## What each part buys

Today's code, forced. Each row after the second changes the second in one way.

| | `comb-beside-giants`, two seeds | `river` | `band` |
|---|--:|--:|--:|
| Today | 93, 48% | 99.8% | 96% |
| 16 pivots, no rings | 41, 35% | 99.9% | 83% |
| No walks or tolls | **98, 95%** | 99.9% | 83% |
| No first splitting | 40, 34% | 99.8% | 56% |
| No second splitting | 91, 26% | 99.9% | 83% |
| One solve in cells | 41, 35% | 97.8% | 84% |
| No cells, wider prices | 22, 26% | 61% | 99.7% |
| No cells: short solve, split, polish, split | 53, 52% | 67% | 98% |

**So cells must stay, and the walks and tolls do harm.** Rings and the pivots past dead ends can go.

## The patches

They apply in order to `f74d5809`, with `git am`. Only the whole series was tested.

| | Change | Its own effect |
|---|---|---|
| 1 | `tools/regression.py`, one new attack | 29 cases |
| 2 | Splitting nets parallel arcs, sorts once, merges, keeps its permutations, shrinks its table | A row costs 7,500 gates a round, not 10,100. A round has 1,100–1,400 layers, not 2,200. 28 rounds touch 6 tables' rows. |
| 3, 4 | Delete walks, tolls, rings | Above |
| 5 | Cells see whole accounts | Fixes `tangle` |
| 6, 12 | Peel beside other work | Hides most of 16,000 layers |
| 7 | Rank a chain's firms by position | 20 rounds do what 32 did (model) |
| 8 | Shallow adders for short vectors | 12–15% fewer layers, a fifth more gates |
| 9, 13–15 | Schedule, estimate, tests | |
| 10 | One splitting serves both solves | Saves about 0.2e12 and 10,000 layers (extrapolated) |
| 11 | Cheaper pivot | 30e9 gates become 24e9 |

## What is opened

No new kind of value. Sorts open comparisons of distinct shuffled keys, as before. `Order::packing` takes its places from prefix sums of bits, a permutation for any bits, so its shuffled route is uniform.
The merge opens nothing. Kept permutations lie outside the solver's reach, and a resumed run sorts again. Table sizes follow from public shapes. This adds 200 lines to the trusted core, **unreviewed**.

## What failed

- Three short solves instead of cells: `river` 77%.
- Fresh ranks each round: faster, but `band` kept 1–24% (model).
- Shrinking the table early without hubs: 5% kept (model).
- Narrow-first and alternating pivots: no better than plain ones.
- Other sweeps and stints: no reliable gain on bands.

Compacted working sets were not built. We estimate 10% for pivots and 5% for descents. Running both descents in the same layers should save 10,000.

## Before merging

In `circuit`, `graph`, `solver` and `clearing`, **`so_does_a_plane` fails** narrowly, and the other tests pass. We deleted the walks' tests, dropped one assertion about the auditor, and loosened three bounds (patch 13). Other crates' tests were not run, among them the privacy tests.
A `demo` of 300 firms on shares gave the rehearsal's file. A night resumed before every step of its splitting cleared the same total.

`Outline` gains a serialized field. The docs are not updated. Not measured: padded or later nights at full size, memory on shares, and the older suite of attacks.

To repeat: `tools/regression.py GRIDLOCK --jobs 8`. Results are in `results-today.md` and `results-patched.md`.
