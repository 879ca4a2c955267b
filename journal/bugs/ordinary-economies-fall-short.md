# Ordinary economies miss the stated figures

**Fixed by [the interior-point solver](../interior-point/the-interior-point-solver.md).** The rest of this page is about the solver before it.

**Partly fixed.**

**How it showed.** At `07b5525`, supply chains 30 deep (`generate --economy deep --firms 2000 --invoices 60000 --seed 3`) lost 5.7e-4, where the README promised 1e-4. An economy of towns lost 5.5e-5 at full size,
and [later nights](../measurements/quality-before-the-interior-point-solver.md#thirty-nights-in-a-row) up to 9e-5, where the target is 1e-5. One empty book that declares half a million partners raised another economy's loss from 2e-6 to 2e-5.

**Cause.** The descent stops short of the optimum, and sooner on the large schedule, which was trimmed for speed. The sweeps' unit follows the largest declared number of accounts of any firm.

**Fix.** The large schedule is gone. Beyond 2,048 firms the first descent has 486 iterations, where it had 297 or 147, and those in cells are as long as in a small cooperative. Splitting and pivots follow.
These are the losses of one run each, while the fix was being finished. Unless it says otherwise, the first descent had 297 iterations.

| Economy | 2,000 firms | 10,000 firms |
|---|---|---|
| `market`, `regions`, `nightly` | 0 | |
| `deep` | 4.5e-7 | 1.0e-3, where `07b5525` lost 1.1e-3. With 486 iterations, and even without splitting, 5e-7. |
| `river`, 15 invoices a firm | 8e-5 | 6e-4 |
| `plane`, 6 a firm, amounts of any size | 6e-4 | 2.9e-3, where `d13684a` lost 6.7% |

Sarafu, a real network of payments among 37,677 holders, lost 1.8e-7, where `07b5525` lost 3.2e-6.

Three [polishes](../former-solvers/the-former-solver.md#polishes) came later. In the worse of two draws of 2,000 firms, a plane then lost 8e-5 where `f46d4e0f` lost 5e-4, and a river of 30 invoices a firm 1e-5 where it lost 2e-4.

**What is left.** [At `640f95c`](../measurements/quality-before-the-interior-point-solver.md#the-solver-of-640f95c) a plane and a river of 10,000 firms lost over 1e-4 even with three polishes, and larger nights have fewer. A market of 400,000 firms lost 5.8e-7. Other ordinary economies and later nights at full size, and the padded book, were not measured again, and the sweeps' unit is as it was.

**Tests.** `deep_supply_chains_come_within_a_ten_thousandth` in `crates/clearing/tests/clearing/shortfalls.rs`. `so_does_a_plane` shows the polishes. `a_plane_comes_within_a_ten_thousandth_in_the_heaviest_nights`, in `crates/clearing/src/run/tests.rs`, is expected to fail.
No quick test shows the longer descent. `tools/quality.py --economies deep --firms 10000 --seeds 8201 --floor 0.9999` does.
