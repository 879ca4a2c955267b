# A member's processor time

2027-01-10

**The problem.** A member of a night of 2,000 firms used 1 ms of processor a layer. We aimed at a third. **We missed that by far:** the profile is flat, and
much of it waits for memory or for the kernel. What cut a night's processor time was the smaller circuit.

**How we measured.** `perf record -g` on `solver_bench`, with five members on four virtual cores of a 2.3 GHz Xeon whose load was between 50 and 400.
It has no counters of instructions. Rivals ran at the same moment on the same cores, once each, so only the figures of one row can be compared, and a per cent is near the noise.
Kernels were timed alone, as the best of several runs.

## Where it went

Of a whole demo of 2,000 firms at 7739fa94, with all seven servers:

| Threads | Share | Largest parts |
|---|--:|---|
| The lane, which also records | 45% | The kernel 7, copying and zeroing 8, recording and compiling 6, `pext` and `pdep` 3, allocating 3 |
| Its checker | 23% | Gram matrix 7, blending 8, merging 4 |
| Passes | 15% | The kernel 5, permutation networks 3 |
| Rayon's pool, and the links' own threads | 7% | Mostly wake-ups |
| The log, the store, the API and copies of checkpoints | 10% | Dialling, signatures and wake-ups. Nothing has over 1% |

**The checker's floor is memory, not arithmetic.** A tile of 32,768 products is written once (36 KB), and then causes 132 KB of reads. One core here reads about 10 GB/s, so that is 16 µs.
It took 19, and takes 17. A batch that fitted the L2 cache would have 24 tiles, and its six rounds of messages would cost more than that saves.

## What helped

| Change | By itself | Of a member |
|---|---|---|
| The batch's cross terms by Karatsuba's identity: 729 products of XORed rows for 4,096, and 665 words reshared for 2,016, so without a king | 5.6 to 3.2 µs a tile in cache, 5.5 to 3.6 from memory. A trip less | 2.6% |
| Fetching a page ahead in merges and row sums | 3.3 to 2.4 µs a tile from the L3 cache; nothing from memory | Under 1% |
| A network's 17 inner stages in registers, with the bits dealt to facing vectors | 5.3 to 3.3 µs a plane in cache, and 3.8 to 2.9 another time. 5.8 to 5.0 when its 124 KB of settings come from memory | 2.6% at 20,000 firms |
| No network to sort a lone chunk, which was the identity | Half the networks of a table of up to 65,536 rows | 1.2% at 20,000 firms; 3.3% at 2,000, with the row above |
| The six hops of a middling table planned side by side | No less work. A tour's 24 networks, of 3 ms each, had been routed one after another while the links stood empty. Not timed | |
| The log appends without zeroing and never regrows. The first claim takes its vectors, and does not copy them | | 2% |
| A handle's span is counted without atomics | | 0.7% at 2,000 firms, 2% at 20 |
| No allocation for each narrow gate, and a table of the trios | | 0.5% at 2,000 firms, 1% at 20 |
| A move that keeps every position is skipped | A tenth of all words moved, counted at 20,000 firms | 0.4% |
| At a check, short sums share a tile whatever their number of products | At 20 firms the checker fell from 4.2 to 1.0 s | 10% at 20 firms, 1% at 2,000 |

The shares are differences between the profiles' functions. The last row was the surprise: each count of products, up to 32, had a padded tile of its own for each product.
So an opening checked hundreds of tiles that were nearly all zeros.

| Processor seconds of five members | Before | After |
|---|--:|--:|
| The first five changes, 40 steps of 2,000 firms (760f545b and 59d60173) | 47.4 | 44.0 |
| The same, 12 steps of 20,000 firms | 101.4 | 92.9 |
| The last five changes, 30 steps of 2,000 firms, with told gates and the shorter descent | 50.1 | 47.4 |
| The first four of those, 60 steps of 20 firms | 36.0 | 34.0 |
| The last, the same steps | 39.9 | 35.7 |

Karatsuba's identity needs the rows' factors to be a tensor of six coins, which raises the degree of the error from 2 to 12. [The protocol](../../docs/protocol.md#5-the-check-of-the-gates) has the argument.

## What did not

| Idea | Result |
|---|---|
| [Blending by GFNI](blending-by-gfni.patch), at 7739fa94 | 2.4 to 1.8 µs a tile in cache, and nothing from memory. Our first version, whose shuffles the compiler had not unrolled, gained nothing anywhere |
| [A stack of freed blocks for each thread and size](a-stack-of-freed-blocks.patch), before mimalloc. It stood in for an arena of columns | 2%: 15.5 to 15.2 s. Too little for an allocator of our own. Bypassing mimalloc's aligned path alone gained nothing that we could see |
| [Changing a column where it lies](columns-in-place.patch), at c6004634, since 2% of samples were on the moves of its header | Nothing. Those moves only wait for the column's own stores |
| [`pext` and `pdep` with the pieces placed by AVX-512](moves-by-avx512.patch), at 7739fa94 | 0.94 ns a word for 0.80 to 0.97, and twice as slow on one word. The compiler turns the old loop's selection into a branch, but it is well predicted |
| Keeping the inverse permutation from level to level when routing a network | 2.7 ms either way. Following the loops is all of it |
| Keeping a third of the Gram sums in the L1 cache for eight tiles | Nothing |
| Ordinary stores for the log | 1.0 µs a tile for 4.9 in a short batch on one core, but 5.5 for 2.4 from memory. Short batches are 0.3% of a small night |
| Shrinking claims in aligned parts | Nothing: carry-less products bound it |
| One unit of code generation for the circuit's crate | 0.9%, for a slower build |

We had also taken the stalls between programs for recording and scheduling. They were the networks of the tours.

## What is left

- **Narrow gates share no operands in the log.** A pilot blends almost as many tiles of y as of x, by the kernels' times. Stacking gates that have the same controls might save 3 to 6%.
- **Recording and compiling** are 9% of a pilot, all on the lane's thread. Code is replayed already, but a descent of few steps repeats little. Explicit loops would change every caller.
- **The kernel** is 16% at 2,000 firms and 30% at 20: a system call for each message, and wake-ups of the passes' workers.
- A profile of 80,000 firms ran out of memory, so the widest that we have is of 20,000.
