# Dense bands of colluders take nearly all of a night's clearing

**How it showed.** Colluders stand in layers. Each owes all in the next layer, and has ordinary debts to and from honest firms. At `d13684a`, 700 of them left a market of 400,000 firms 1.3% of its optimum.
[More attacks](../checks/more-attacks.md) has the runs. The result stays valid, and is never less than pair netting gives.

**Cause.** A solve kept a cell's new flow whole or not at all. The band gets into the market's cell and keeps the sweeps from balancing it, and one cent of imbalance discarded the cell.

**Fix.** A cell that has failed keeps the closed circles of its change, which [splitting](../former-solvers/the-former-solver.md#splitting) finds, after the first solve and after the second. That is valid for any flow, and asks nobody who is honest.
Closed arcs stay in the table, on lines of their own, so a round leaves only 26 bits an account for the way back. The trusted core gains [a sort of any table](../../docs/graph.md).

These are the honest firms' setoffs over their optimum without the colluders, one run each, while the fix was being finished. Ties close new circles, so a figure can exceed 100%.

| Economy and attack, 4,000 honest firms | Splitting after the second solve | After both, with 36 and 24 rounds |
|---|---|---|
| `market/dense-band`, under which `d13684a` left less than half in 16 runs of 20 | 107.1% | 107.8% |
| `regions/dense-band` | 107.1% | 107.9% |
| `regions/gated` | 101.1% | 102.7% |
| `nightly/drawn-long` | 102.3% | 102.3% |
| `uniform/dense-band` | 100.2% | 100.2% |

On fresh seeds, `dense-band` left `market` and `regions` of 1,000 firms 122% or more in three runs each, where `d13684a` left that `market` under 18% in 20 runs of 20. Five other attacks at 4,000 firms left 100% or more, and `regions/dense-band` at 40,000 left 100.9%.

A second person ran six attacks on 1,000 firms, with fresh seeds. In 16 runs of 18 the honest firms kept over 100%. The other two were among the eight of `nightly/drawn-long`: 96%, and 89% where `07b5525` left 23%.

At 400,000 firms, a first version of the fix, which split only after the second solve of the former large schedule, left `market/dense-band` 99.4% where it had 1.4%. The solver of `640f95c` left it 100.08%.

**What else was tried.** Zeroing the stuck firms and sweeping again left 5%. Draining them first beat the known bands, and lost to new ones, which are now in `tools/attacks.py` (`gated` and three more).

A third person ran [twenty draws of three attacks, and one of 31 others](../measurements/quality-before-the-interior-point-solver.md#with-splitting-and-pivots). The worst left 83%. Of their new attacks, [one wins](a-comb-beside-giants.md).

**Not done.** Other attacks at full size, twenty draws of every attack, and removing the screens that may now be needless. The shorter splitting of over 8 million accounts was attacked only once, at 40,000 firms, and colluders with large quotas can bring it about.

**Tests.** `a_dense_band_of_colluders_leaves_honest_firms_four_fifths`, in `crates/clearing/tests/clearing/shortfalls.rs`, cleared 17% before. `splitting.rs` tests that any flow leaves a balanced part.

## What it takes

These were counted in the clear, for single steps on a random graph of 400,000 firms, just before the fix landed. `crates/clearing/src/outline.rs` is fitted to them.

| Payable accounts | Gates an account in a round of splitting | Its layers | Gates an account in a pivot | Its layers |
|---|---|---|---|---|
| 6 million | 10,100 | 2,210 | 4,800 | 1,730 |
| 10 million | 10,500 | 2,300 | 3,700 | 1,690 |

With all 73 rounds, 10 million accounts would take 8.4 hours between far servers. So the shorter splitting begins at 8 million, and `crates/clearing/tests/clearing/estimates.rs` checks every size up to an account for each invoice.

Memory was measured as [for the join](books-that-do-not-fit.md), as a member's live heap in the highest step, with 1 and 2 million slots and two rounds of splitting. What 40 rounds keep for the way back is calculated.

| Books | Two rounds | 40 rounds | A pivot | The highest step before |
|---|---|---|---|---|
| A market's: 64 slots, and 14 accounts a side | 142 bytes a slot | 225 | 162 | 202 |
| Payables only, each its own account | 565 | 950 | 461 | 556 |

The forecast of memory allows 370 and 1,110. Real servers took about 170 bytes a slot beside the live heap, so for the second kind it has no margin left. A greater `SLOTS_AN_ACCOUNT` would restore it,
but then 12 million invoices with one for each pair of firms would no longer fit within the default `max_run_slots`.

On shares, with 230,000 payables, a step of splitting sent 195 bytes for a thousand gates, a pivot 179 and a descent 184. The forecast takes 180 for all, so the 7.8 hours of a night with one invoice a pair may well be eight. Padding has since [added to it](padded-nights-over-eight-hours.md).

Seven real servers on one machine cleared 1,864 firms while a stand-by was killed, a member was killed and wiped, and another member was killed. The result was the rehearsal's, and the optimum. Only those two members' attempts failed, and no committee was overdue. No second night was run.
