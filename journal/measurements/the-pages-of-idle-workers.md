# The pages of idle workers

2027-01-10

**The problem.** The changes for speed since fb3c77eb raised a server's peak in a demo of 2,000 firms from about 704 MB to over 900. The forecast was 0.6 GiB, which even the old peak exceeded.
We aimed at the old peak. **We got two thirds of the way at 2,000 firms, and a third at 20.**

**How we measured.** The largest peak of resident memory among the processes, once each, on four busy virtual cores with transparent huge pages by `madvise`.

## The cause

A lone lane now has 32 shuffle workers for 4. Each has a thread, for which mimalloc keeps a page for each size of block: 512 KiB for blocks of over 10 KiB, and 4 MiB for those of over 84 KiB.
Huge pages make much of that resident at the first touch. Other threads free most of a worker's blocks, and only the worker can notice that a page is empty, but by then it is idle.

| Eight steps of `solver_bench` at 2,000 firms | MiB | Processor seconds |
|---|--:|--:|
| 32 workers | 527 | 14.9 |
| 4 workers, which costs trips | 363 | 15.4 |
| **A worker collects its heap after its last pass** | 409 | 13.7 |
| Four times, which also frees the pages that it has emptied itself | 406 | 14.5 |
| Four times after each pass instead | 412 | 14.9 |
| Both of those | 397 | 14.4 |
| Workers beyond the fourth get new threads, which end with the program | 408 | 16.9 |

The seconds are noisy: the bold row and the last but one ran at a lower load than the rest.

| A whole demo, in MB | 20 firms | 2,000 firms |
|---|--:|--:|
| Before the changes for speed | 333 | About 704, on more cores |
| After them | 498 | 906 |
| With 4 workers | 387 | |
| **With the collection** | 439 | 773 |

The first two rows are release builds, and the others are of the optimised dev profile, a few commits apart.
Without huge pages the demo of 2,000 firms had about 500 MiB early in the descent, for about 750. We keep them, since we did not time a large night without.

## Larger nights

| `solver_bench`, in MiB | fb3c77eb | Before the collection | With it |
|---|--:|--:|--:|
| 10,000 firms, 4 steps | 446 | 889 | 774 |
| 40,000 firms, 2 steps | 1,153 | 2,146 | 2,119 |
| 40,000 firms, more steps | 1,939 after 7, and 2,069 after 11 | | 2,123 after 5 |

The first two rows mislead, since the old descent begins with steps of half the work, and its peak comes later. By the last row, 40,000 firms take 3% more. They have 12 workers, as they had.
We have no such row for 10,000 firms, and measured nothing beyond the descent's first steps or at full size.

## The forecast

Its base rose from 450 to 650 MiB, so that it covers a pilot. A further shard counts 50 MiB more. That is what the further workers still cost above, and was not measured with shards.

## What is left

- At 20 firms, about 50 MB of the rise remains with the workers, and about 50 MB is not theirs. We did not trace that part. The cache of compiled programs is one suspect.
- A thread for each pass in flight, and not for each worker, would need fewer heaps.
- No test guards the peak, since it depends on the allocator, the kernel and the cores.
