# Dense bands of colluders take nearly all of a night's clearing

**Open.**

**How it shows.** Colluders stand in layers. Each owes all in the next layer, and has ordinary debts to and from honest firms. At `d13684a`, 700 of them left a market of 400,000 firms 1.3% of its optimum.
[More attacks](more-attacks.md) has the runs. The result stays valid, and is never less than pair netting gives.

**Cause.** A solve keeps a cell's new flow whole or not at all. The band gets into the market's cell and keeps the sweeps from balancing it, and one cent of imbalance discards the cell.

**What was tried.** Zeroing the stuck firms and sweeping again left 5%. Draining them first beat the known bands, and lost to new ones. Taking the closed circles out of the unbalanced flow, by splitting off,
left 99.4% at full size in a trial, for 3.2 times the gates. It adds to the trusted core, and awaits a review.

**Test.** `a_dense_band_of_colluders_leaves_honest_firms_four_fifths`, in `crates/clearing/tests/clearing/shortfalls.rs`, is expected to fail.
