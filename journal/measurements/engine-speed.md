# The CPU that a server spends on a run

## The problem, and how we measured

Gates and exchanges had been timed alone, but not inside the real circuit. So the five-process TLS benchmark got a mode that runs it:

    cargo run --release -p gridlock-runner --example committee_bench -- --only run --lanes 1 --firms 20000

One lane with 20,000 firms has layers as wide as each of 20 lanes on a full night. The circuit is oblivious, so random bits serve as books.

**All figures here are CPU time, on a 32-core machine whose load was between 90 and 600.** Elapsed times mean nothing, and the same
binary varied by a quarter from one minute to the next. So rivals were run at the same moment, and only such pairs should be compared.

The first profile had no hot spot in arithmetic. It was a list of passes over memory:

| Share of the samples | Before | After |
|---|---|---|
| `memmove`, and mapping `y` into the log; now with the streaming copy | 16% | 13% |
| The check: inner products and merging | 12% | 10% |
| The check: Gram matrix, blending and row sums | 17% | 23% |
| XOR gates, `pext` and `pdep` | 12% | 13% |
| `memset` | 4% | 2% |
| AES and its counters | 5% | 6% |
| Page faults (purging was off in the second run) | 3% | 1% |

By count, checking 64 gates moved 75 words to or from memory. A lane's batches fit no cache once there are 20 lanes.

## What we kept

| Change | Commit | Before | After |
|---|---|---|---|
| Log gates with streaming stores. Blend a batch in place, and take the merge's inner products in the same pass. 54 words, and a fifth less memory for a lane | `6b34584` | 2.01 ns an AND | 1.45 to 1.53 |
| Linear gates: three planes in one `pext` loop, no zeroed outputs, XOR in one pass with run-time dispatch | `6b34584` | not timed alone | |
| Wide rows are transposed in one pass and not eight; gathers fill memory that was not zeroed; vectorised counters | `9dd7b2b` | 76 ns a slot (32 bits, 2 million slots) | 66 |
| **The three together, on a whole run** (purging off in both) | | 135 to 137 s a server, 2.08 ns a gate | 106 to 108 s, 1.64 ns |
| Servers that share a machine get a third of its cores each for parallel loops | `19060d4` | see below | |

No message and no bit of any result changed, so the arguments in `docs/protocol.md` and `docs/exchange.md` stand as they were.

- **Idle threads are not free.** With 32 threads in each of five processes, 19% of the samples of a run were in task switches, from
  workers that woke, found nothing and yielded. With 2 threads it was 4%. This matters only where servers share cores.

## Against the targets

`committee_bench` with its defaults (the ANDs with `--layers 400`), over all five servers:

| For each server | Target | Before | Now |
|---|---|---|---|
| A verified AND | 2.5 ns | 1.60 to 1.63 | 1.32 to 1.35 |
| The same with `GRIDLOCK_SIMD=avx2` | 4 ns | 2.16 to 2.21 | 1.83 to 1.86 |
| Bits sent for it | 1.7 | 1.23 | 1.23 |
| A verified 32-bit exchange of one slot in 24 million | 80 ns | 105 to 139 (not a pair) | **96 to 160: missed** |
| Setting up that route | | 840 to 1,050 (not a pair) | 800 to 1,220 |

The last two rows span several runs, and the worst was the last. With `MIMALLOC_PURGE_DELAY=30000`, or the same setting built in, one run
gave 75 to 85 ns (97 to 106 with AVX2) and a later one 112 to 130. We did not find out whether the machine or later commits made that
difference. The exchange has never been measured on a quiet machine.

## Processors without AVX-512

Three full-size runs on one machine had [not finished in 15 minutes](baseline.md#why-they-did-not-finish), and we feared that the code had become slower. It was the processor: an AMD EPYC
with AVX2 but no AVX-512. A profile there showed one AVX2 kernel with 16% of all samples, a fifth of the busy ones, against 7% for the largest on the Xeon. The profile names no kernel, and we took it for the Gram matrix. It
made one carry-less product an instruction, because we had assumed that VPCLMULQDQ only comes with AVX-512. That processor has it at 256 bits.

`0f3e558` adds that level. Its parent and it took turns on such a machine, whose host was busy: the same kind had run 2.5 times as many invoices in 286 to 339 s.

| | `e50549f` | `0f3e558` |
|---|---|---|
| `tools/bench 40000 market 202`, seconds | 238.1, 227.7, 233.0 | 215.8, 223.7, 214.8 |
| CPU seconds, with the line below | 5,128, 4,901, 5,004 | 4,691, 4,725, 4,623 |
| `gates 2 16384 1500`, ns of CPU for a verified AND | 3.37, 3.53, 3.43 | 2.91, 2.83, 2.81 |

So a gate is 18% cheaper and a run 7% shorter, and both cleared the same to the cent. Machines with AVX-512 gain nothing.

## What failed, or was counted and not built

| Idea | Finding |
|---|---|
| Have mimalloc keep freed pages for 30 s and not 1 s (`dbf2faa`, reverted in `6d03032`) | An exchange fell from 94-108 to 87-97 ns, but its peak memory rose from 4.5 to 5.5 GB, and a full-size server went past 12 GiB |
| Mix the six keystreams of a random sharing in one aligned pass (`ced80c9`, reverted) | 1.113 against 1.115 ns an AND. The passes that it saved were in the L1 cache |
| Write the counters four at a time, by hand | Slower: 4.5% of an exchange's samples, against 0.9% for the plain loop |
| Stop the compiler from turning whole-tile copies into `memmove` (`2379b4f`, kept) | The 6% in `memmove` moved to the loads. It was cache misses all along |
| Compute equal gates once | We fingerprinted every gate of a run, up to XOR and NOT. Of 21.7·10⁹ ANDs (9,000 firms), **0.3%** repeat |
| A gate for a XOR of products, sent as one bit | It would replace **0.6%** of the ANDs as the circuit is written, and needs a new proof |
| Move gates that can wait into narrow layers, where the links idle | Charging a layer at least what a round trip could carry, a list scheduler gains **1.3%**. A third of the layers are that narrow, but nearly every gate is on a critical path |
| Record and compile the graph on another thread | About 1% of a lane's work at full width |
| Leave finished firms out of the upper levels of sum trees | At most a quarter of the 5% spent in `pext` and `pdep`, by arithmetic |
| Put off a merge until the next batch is blended | Saves 6 of the 54 words, for 12 MB more a lane. Not tried |

## A speed-up that the liars' tests rejected

`acda734` opened a long column in pieces, each on a lane's channel and with a check of its own. Three tests in `lying_about_gates` then failed,
and passed on its parent. No honest member was given a wrong value, but one piece's verdict could be opened while another's king was two-faced, a
wrong piece hung up on the others before they had judged theirs, and a repeated AND message was noticed only after an opening.

The tests were left alone. Since `df91830` pieces are announced on channels of their own, all are compared, and only then does one coin check the
whole column. Borrowing the exchange couriers' channels also passed, but those may hold unread reports of progress, so it was dropped.

## Wrong guesses

- We expected the exchange to matter most, since it missed its target. In a run, its gathers and transposes are about 5%. The check of the ANDs is a third.
- We expected CPU to be near the limit on servers with 8 cores. On separate machines the links and round trips rule, and the cores are
  mostly idle. This work shortens `gridlock demo` and the tests far more than a real night. For that, only fewer gates and layers help.
- The first profile was built with `lto=off`, which also stops inlining between a crate's own units, and showed iterator adapters that a release build does not have.
