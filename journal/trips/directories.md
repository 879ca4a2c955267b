# Directories, and tours with one opening

10 January 2027.

## The problem

A pilot of 2,000 firms at 30 ms and 100 Mbit/s took [613 and 627 s](../measurements/where-the-time-goes.md#pilots), where the aim is 600. Its engine was close to the model of a link by which [flights](flights.md) are planned, so the circuit had to wait less.

[A patch](directories/trials.patch) on `84648563` prints that model's time for each program, with its caller, and has switches for the first trials. An opening or a shuffle is given its trips plus its bytes. All figures in tables are **modelled** seconds of
`examples/costs.rs 2000 --usual-slots 0`, a `market` with 26,284 accounts a side. They leave out the join, the votes and all computing.

| Where the solve's time went | Trips | Seconds |
|---|--:|--:|
| 209 iterations, with the mends' gates that they hide | 12,090 | 256 |
| Weighing, survey and probe | 3,297 | 66 |
| 97 tours | 3,201 | 54 |
| The splitting | 4,768 | 101 |
| The sweeps, the mends that show, and the rest | 4,080 | 76 |
| **All** | **27,436** | **553** |

## Two ideas

**A pass of a public vector needs no message.** If the members hold shares of a route's matrix, each adds up the columns at which the vector is set. A told vector is public but for a mask, and that can take the pass long before.
Such a *directory* has a bit for each row and place, so it suits only a small night: 20 MB for each side's accounts, and 6 MB for each way along a tree. Five of an iteration's six passes, and a flood's, then cost half a trip each for three.

**A tour needs only one opening if its names come first.** The first opening only served to bring each stop its successor's name. Gates can do that along the graph's own routes, once the names exist, and the tour before has idle trips in which to draw them.

Neither changes a bit of the result, and less is opened. The arguments are in [the protocol](../../docs/protocol.md#4-subprotocols) and [the forests](../../docs/forest.md#small-nights). Another model read both before they were merged.

## What each change gains

Each row adds one change to those above it.

| Change | Trips | Seconds | Gain |
|---|--:|--:|--:|
| Before | 27,436 | 553.3 | |
| A short scatter's gates are checked beside its shuffle | 27,302 | 551.3 | 2.0 |
| A directory of creditors | 27,211 | 546.1 | 5.2 |
| One from the walk to the firms | 26,558 | 532.2 | 13.9 |
| And its transpose, to the walk | 26,376 | 525.1 | 7.1 |
| Values are split at the firms, and their products are told even if others read them too | 26,245 | 522.1 | 3.0 |
| Floods read directories of both sides | 25,752 | 514.4 | 7.7 |
| The tasks up to a tour are one program, with the mend's stage | 24,981 | 497.8 | 16.6 |
| Flights pair the gates that can wait, so that more go through kings | 24,981 | about 491 | 7 |
| Tours with one opening. With them, and not counted apart: the worths' adder runs beside the prices', and a mend's last round gets two tasks. | 23,626 | **464.0** | 27 |

Without the told products, the floods' row has 517.7 s. Joining only the two halves of an iteration gives 504.9 for 514.4, and only the tasks beside a mend 504.2.

**Wrong guess.** We expected 42 s of the first three directories, and got 26. The passes had hidden other work: the adder that takes the worths off the prices, and the mend's gates.

## What it costs

The tree's directories take 16 million gates in each of 25 steps, and those of the accounts 105 million once. So a night has **9.3e9 gates for 8.7e9,** and is further from its aim of 7e9. A member's counted bytes grow by 1%.
Long programs are never replayed, so more is compiled. A rehearsal took 15.0 s of processor for 11.6, once each on a crowded machine.

## What did not help, or was not built

| Idea | Outcome |
|---|---|
| A directory for the flows' changes in a push | 0.5 s |
| Other limits for going through kings: 0.9 and 1.7 trips of a crowd for 1.25; 1.1 and 2.2 trips to spare for 1.5 | 0.4 to 2.8 s worse |
| Two trips to spare in pairing | 1.5 s worse than one |
| Directories for a mend's own forests | Calculated: each costs 13 trips' worth of bytes, and saves 12 |
| Tours behind a mark, beside the iterations | Calculated: the mend's own chain then binds, and the gain is under 20 s |
| Both openings, with the names in the places' shuffle | Calculated: 6 s |
| Each stop finds its subtree's step itself, which spares a pass | Calculated: 45 ms an iteration, for 20 ms of bytes and a further route for each tree |
| Keeping the splitting's routes for its way back | Calculated: 5 s |

## What is left

The splitting has 95 s, of which its 75 levels of sorting wait 18 for their checks. An iteration's 48 trips are now nearly all adders and comparisons, and its bytes still follow one another.

## What was measured

**We had no quiet machine, so no night here shows the gain by itself.** These are `tools/far/night 2000 100 30` on fresh markets, with all seven servers and the links on eight cores. The machine's load was 100 to 450, and during the new night its host took about a quarter of those cores.
Both nights equalled their rehearsals. The new build lacked two last edits that a pilot does not notice: a lower limit on the accounts that get directories, and the estimate of layers.

| Seconds | Descent | Sweeps | Splitting | Night |
|---|--:|--:|--:|--:|
| Old, on a quiet machine | 400 | 60 | 108 | 613 |
| Old, crowded, beside our own builds | 676 | 79 | 160 | 993 |
| **New, crowded, at a higher priority** | 455 | 64 | 145 | **721** |

The splitting has hardly changed, and took 1.34 times as long as on the quiet machine. If all else did too, the night would take about 540 s there, and the model says 525. **Both are inferences.**
We stopped two more new nights after four minutes, since together they had too few cores. We did not time loopback, where the further gates and compiling may cost more than the trips save.

A member peaked at 0.82 to 0.87 GB, for 0.74 to 0.86. With 2,048 firms and 56,000 invoices of `uniform`, which is near the largest night that has directories, it peaked at 788 MiB. The forecast allows at least 838.

## What was checked

Rehearsals of the old and the new build gave the same setoffs for a `market` of 2,000 firms and a padded `nightly` of 700.
On seven servers, a night of 400 firms at 10 ms with two members killed equalled its rehearsal. So did one of 150 firms in which two liars spoiled seven committees.
`tools/quality.py --suite ordinary thin --firms 2000 --seeds 7121` lost nothing in 13 runs, as before. A full-size solve still counts 2,040e9 gates on the constants that it then had.

## A second check

By a model that did not write the code, on a crowded machine. It found no leak and no wrong result.

We had written that no privacy game reaches this code. One test did: `so_they_do_in_every_comparison_of_the_splitting` compares the calls and lengths of three whole nights of 129 firms in one lane, in the clear. No game on shares went through a whole solve of that size.

**The game on shares** now has 129 firms with two slots a side, from the join's end to the statements. One committee runs it in one lane, on empty books and on full ones. Each night's steps and lengths were the same, and its statements equalled those of two lanes in the clear, which have no directories. A clue is a proof from 8 standard deviations on.

| Best clue | Two members | A member and a stand-by | Two who are given the shuffles' keys | Processor | Memory |
|---|--:|--:|--:|--:|--:|
| `two_pairs_cannot_tell_in_a_night_with_directories` | −5.2 | 4.5 | **51.0** | 319 s | 5.7 GB |
| `nor_can_they_if_it_has_flights` | 5.0 | −5.8 | **51.0** | 399 s | 5.7 GB |

Both are campaigns. The first column began at −6.6 and −7.7, in an opening, and we stopped those runs. We had not told the game that the splitting also sorts the 129 firms, and it allows for a sort's dependent outcomes only at the lengths that it is given. With that length and the same keys, those clues were gone.
A second try, which looked for the lengths in the splitting's own steps, found only the arcs' 387, and was stopped too.

**Names.** That game compares runs, so it is not made to see secret names that serve twice within one. `the_tours_of_a_night_with_directories_have_nothing_in_common` compares all 97 tours of each of three nights with one another, in the clear. Of those, 96 have one opening.

| Planted mistake | How it was caught |
|---|---|
| `roots-left-out-of-a-small-walk` | The tour is not one path |
| `names-in-plain-order` | Nine tours opened two different tables |
| `names-serve-two-tours`, which is new | Two tours shared all 258 links, where 14 would fail |

**Reading** the changes to `crates/circuit` found no branch, index or size that depends on a secret, and no mask that serves twice:

- Pairing, flights and `Directory::is_sooner` decide by lengths, depths and which vectors are public.
- Fresh masks are asserted for the program that is run, whichever pairing it has. A value that is split and has other readers gets a told gate and a draw of its own.
- A matrix is an attachment, so a replayed program reads that of its own turn. Its kernel masks and adds, with no branch on a told bit.

The campaign `no_pair_can_tell_in_a_whole_night`, of four firms, passed with a best clue of 4.8.

**Not run:** the other 19 pairs and other committees at 129 firms, a change of committee within such a game, and a mistake planted in the directories' masks. Nor were the other campaigns of `gridlock-mpc`. **No campaign of liars has 129 firms yet.** Lies reach directories only in `crates/mpc/tests/directories.rs` and in the one night of 150 firms above.
