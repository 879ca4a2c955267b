# Dense bands of colluders take nearly all of a night's clearing

**How it showed.** Colluders stand in layers. Each owes all in the next layer, and has ordinary debts to and from honest firms. At `d13684a`, 700 of them left a market of 400,000 firms 1.3% of its optimum.
[More attacks](more-attacks.md) has the runs. The result stays valid, and is never less than pair netting gives.

**Cause.** A solve kept a cell's new flow whole or not at all. The band gets into the market's cell and keeps the sweeps from balancing it, and one cent of imbalance discarded the cell.

**Fix.** A cell that has failed keeps the closed circles of its change, which [splitting](../docs/clearing.md#splitting) finds, after the first solve and after the second. That is valid for any flow, and asks nobody who is honest.
Closed arcs stay in the table, on lines of their own, so a round leaves only 26 bits an account for the way back. The trusted core gains [a sort of any table](../docs/graph.md#sorting-a-table).

These are the honest firms' setoffs over their optimum without the colluders, one run each, while the fix was being finished. Ties close new circles, so a figure can exceed 100%.

| Economy and attack, 4,000 honest firms | Splitting after the second solve | After both, with 36 and 24 rounds |
|---|---|---|
| `market/dense-band`, under which `d13684a` left less than half in 16 runs of 20 | 107.1% | 107.8% |
| `regions/dense-band` | 107.1% | 107.9% |
| `regions/gated` | 101.1% | 102.7% |
| `nightly/drawn-long` | 102.3% | 102.3% |
| `uniform/dense-band` | 100.2% | 100.2% |

On fresh seeds, `dense-band` left `market` and `regions` of 1,000 firms 122% or more in three runs each, where `d13684a` left that `market` under 18% in 20 runs of 20. Five other attacks at 4,000 firms left 100% or more, and `regions/dense-band` at 40,000 left 100.9%.

At 400,000 firms, a first version of the fix, which split only after the second solve of the former large schedule, left `market/dense-band` 99.4% where it had 1.4%.

**What else was tried.** Zeroing the stuck firms and sweeping again left 5%. Draining them first beat the known bands, and lost to new ones, which are now in `tools/attacks.py` (`gated` and three more).

**Not done.** The finished solver at full size, twenty draws of each attack, new attacks by somebody else, and removing the screens that may now be needless. The shorter splitting of over 10 million accounts was not attacked, and colluders with large quotas can bring it about.

**Tests.** `a_dense_band_of_colluders_leaves_honest_firms_four_fifths`, in `crates/clearing/tests/clearing/shortfalls.rs`, cleared 17% before. `splitting.rs` tests that any flow leaves a balanced part.
