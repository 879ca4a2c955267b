# A check in a field that contains GF(8)

2027-01-10

**The problem.** Logging and checking gates took 29% of a member's processor time on wide layers. [An earlier page](../measurements/a-members-processor-time.md) had found that this waits for memory, and that better arithmetic gains nothing.
So the claims had to become smaller.

**How we measured.** `perf` on `solver_bench --firms 80000 --lanes 5`, with five members on four virtual cores of a 3 GHz Xeon whose load was between 30 and 200. Rivals ran at the same moment on the same cores, once each.
Kernels were timed alone, as the best of many runs. Build with `-C symbol-mangling-version=v0`, or all kernels have one name. Nothing here was timed on an AMD processor.

## The idea

A share is an element of GF(8), in three planes. The check worked in GF(2⁶⁴), which does not contain GF(8). So it treated an element as 64 shared bits, and did everything three times.
GF(2⁶³) does contain it. There a blend of shares is itself one Shamir share, of one word. Claims, cross terms, merges and shrinks are a third as large, and no message changes its length.

**The price is one bit of soundness,** 2⁻⁵³ for 2⁻⁵⁴, and one trap. The 64 gates of a word had the weights γ·Xʲ, and in a field of 63 bits the error X⁶³ + X + 1 would then vanish. So the Gram matrix stays unreduced, and is evaluated at a tossed point β.
A test already told that lie, and with β fixed to X it fails, on a wrong seal. [The protocol](../../docs/protocol.md#5-the-check-of-the-gates) has the argument, which a second model re-derived before it was merged.

| Other ways | Why not |
|---|---|
| GF(2⁶⁶) | It does not fit a word |
| A weight of its own for the top bit | A third carry-less product for every face |
| Resharing the last claim as bits, to open it as before | That is after the last coin, so a liar could cancel its error |
| Logging only an XOR share of `z` | It would have to be reshared after the weights are known, with the same flaw |
| 32 rows for 64 | By count, the Gram matrix saves what the claims then cost |

## What came with it

| Change | By itself |
|---|---|
| The smaller field | Merging fell from 5.2% of a member to 1.3%, and collecting with it |
| Blending by GFNI, all three planes into one tile | 1.0 µs a tile in cache, for 2.4 by tables. Its floor is 0.6. The compiler had left our first version's transposes as loops: 1.4 |
| A sum is weighted once, and not for each product. The last two levels multiply each row by each, since AND and XOR are one instruction | 2.4 µs a product in sums of eight, and 3.1 alone, for 3.2 |
| Tiles of 8, 16 or 32 rows, so that gates of 2,048 rows or more share their operands | A tile of 16 rows takes 0.22 µs a product, where a quarter of a whole one takes 0.6. Not timed alone in a night |
| One log, with a row's planes side by side, and the product form applied on the way in | Logging fell from 5.8% to 2.8% |
| Groups of up to 64 columns, for 32 | 3% fewer operands on wide layers, and 6% in a pilot, by count |

The older kernels' times are those of the earlier page. The shares are scaled so that the functions which did not change keep theirs. In all, 29% became 16%.

| Five members, processor seconds | Before | After |
|---|--:|--:|
| 3 steps of 40,000 firms in 5 lanes | 43.6 | 38.2 |
| Their largest peak, MiB | 1,356 | 1,173 |
| 16 steps of 2,000 firms | 23.6 | 22.3 |

Both rows are of the first version, with its slower transposes.

## What failed

- **Choosing which operand is shared by a two-colouring** of the layer, and joining groups by either operand. Replayed on recorded layers, that left 0.94 + 0.67 logged operands a product for 0.96 + 0.67. The schedule, and not the grouping, is what parts a shifter's gates.
- **Fetching each tile only once,** and a third level of the Gram matrix in registers. From memory it takes 4.1 µs a product either way. We kept it, since it fetches nothing twice in large groups, but we showed no gain.

## What stands in the way

By its vector instructions the Gram matrix would take 0.9 µs a product. It takes 2.4 in the L2 cache, where the samples lie on its loads, and 4.2 from memory. Operands, rooms and sums are 60 KB, and the L1 cache has 48.
A batch is still written once and read twice, since two coins lie between. At the 11 GB/s that one core gets here, the reads alone are 5.5 µs for an unshared product.
