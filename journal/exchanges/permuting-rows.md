# Permuting millions of rows

**Problem.** Each member applies six permutations for every exchange. A plain gather misses the cache on every row,
and a plain Fisher-Yates shuffle does too, on one core.

## Applying one

A permutation is factored into two that stay inside blocks of 65,536 rows, with runs of rows copied between them. The
plan takes 4 bytes a row, like a plain index, and can be inverted block by block, which the tags need.

One core of a Sapphire Rapids machine, 24 million rows, in ns a row, transposes included:

| | 1 column | 8 columns | 16 columns |
|---|---|---|---|
| Scalar gathers, glibc's allocator | 1.8 | 2.2 | 7.7 |
| The same with mimalloc | 1.8 | 2.1 | 3.0 |
| Vector gathers, on bits for one or two columns | 0.64 | 1.55 | |
| **Allocated by block, runs prefetched, GFNI transposes** | **0.59** | **1.24** | |

- **Page faults were the surprise.** A fresh buffer cost more than the permutation that filled it, about 2 ns a byte
  on this virtual machine. Hence mimalloc, and sheets made of small blocks that the filling core allocates.
- **Passes have eight columns.** Sixteen would save a quarter of the permuting, but a table of 10 to 40 columns
  would then be too few passes to fill the links, and the links are the first limit.
- **A Beneš network** would need no transposes and no gathers. We did not build it: working out its switches takes
  N log N dependent steps, and routes are rebuilt at every change of committee. [Later we did](../measurements/idle-links.md#beneš-networks-after-all), and it replaced the gathers (`96cb378` is the last commit with them).
- **Fusing the hops that one member makes in a row** would halve the work. But both the pads and the check need the
  share as it is *between* those hops.

## Drawing one

Rows fall into 256 random buckets, and each bucket is shuffled in cache with rejection sampling. That is exactly
uniform and parallel: 11 ns a row, and 7 more to make the plan.

## The whole exchange

`cargo run --release -p gridlock-committee --example exchange -- ROWS COLUMNS ROUTES CALLS`, with the check and without TLS.
**Other jobs kept this machine at a load of 45 to 70 on 32 cores**, which inflates CPU time: the byte gather, for one, competes for its core's cache.

| Arguments | CPU a row a server | Sent a row a server | Peak memory a server |
|---|---|---|---|
| `24000000 32 1 8` | 115 ns | 83.2 bits | 3.9 GB |
| `5500000 32 1 24` (mimalloc's purging off) | 82 and 85 ns | 83.2 bits | |
| `5500000 1 2 128` | 9.9 ns | 2.6 bits | 2.1 GB |
| Setting up a route | 770 to 1,200 ns | 430 bits | |
| `13000000 200 0 0` (one shuffle) | 1,360 ns | 853 bits | 3.0 GB |

The target for the first line is 80 ns, and under that load it is missed. About a fifth goes to the gathers, a
quarter to copying and zeroing memory, a seventh to transposes and a tenth to AES. [Later work](../measurements/engine-speed.md) cut these.
