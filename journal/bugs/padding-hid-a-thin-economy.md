# Padding hid a thin economy from the solver

Found by a review of the fix for [the shape of a book](shape-shows-the-size-of-a-book.md).

**How it showed.** Beyond 8,192 firms, a thin economy gets 22 sweeps in its first solve, and any other 14. With the usual shape none was thin any more.
Our figures of quality could not show that, since `gridlock rehearse` does not pad. We made it pad to 12 slots a side, as 400,000 firms then did, at `15c3f5e`.
A plane of 9,000 firms, with 6 invoices a firm of any size, then cleared 1.1e-4 less than without padding.

**The cause.** Thin meant that most books have at most 16 slots, and the usual shape has 24 or more.

**The fix.** A book also counts as small if its shape may be all padding. At `809734e` that plane, padded, cleared 1.4e-4 more than it had unpadded.
One with 3 invoices a firm cleared 3.4e-5 less with padding, both before the fix and after it. We did not find out why. Each figure is one run.

**The test** is `a_thin_economy_keeps_its_sweeps_when_its_books_have_the_usual_shape`, in `crates/clearing/src/outline.rs`.

**What else padding does to a night.** These are calculated from generated economies of 10,000 firms, with the solver of `15c3f5e`. Hours are for servers 20 ms apart with 1 Gbit/s. [Later figures](padded-nights-over-eight-hours.md) are higher.
Padded accounts take time like any others, so they count in [the weight](../measurements/quality-before-the-interior-point-solver.md#which-schedule-a-cooperative-gets) that decides the polishes.

| Economy | Firms | Invoices | Quota | Hours without padding, and with | Polishes without, and with |
|---|---|---|---|---|---|
| `market` | 400,000 | 12 million | The share, 60 | 5.6, 6.0 | 0, 0 |
| `spot` | 400,000 | 12 million | The share, 60 | 7.8, 7.96 | 0, 0 |
| `market` | 400,000 | 12 million | 180 each | 5.6, 7.5 | 0, 0 |
| `spot` | 400,000 | 12 million | 180 each | 7.8, **10.6** | 0, 0 |
| `market` | 200,000 | 6 million | The share, 120 | 4.2, 4.3 | 1, **0** |
| `market` | 75,000 | 2.25 million | The share, 320 | 4.3, 3.7 | 3, **1** |

A lower `usual_slots_a_side` gives those back.
