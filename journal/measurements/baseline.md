# The baseline, and what was gained on it

## What the baseline is

The tag `baseline` (d092e5a) is the first commit at which the whole job ran: seven server processes, firms that really send
and fetch, the join, alternating ε-relaxation on single invoices, and publication, with gates and exchanges checked.

**It is for timing only.** It has both breaks of [the protocol review](../checks/protocol-review.md): two liars can pass the
exchange check, and a member and a stand-by can read sealed values. Never run it on real books.

## How we measured

On an otherwise idle 32-core machine (virtual, AMD EPYC, 126 GiB, Rust 1.95.0), in a checkout of each commit:

    cargo build --release -p gridlock
    tools/bench FIRMS

That is the `market` economy with 30 invoices a firm, and seed 1 unless a section names another. The two commits took turns, the baseline first, three
times each and with no warm-up. Every run is below, in order. In the comparisons none failed, and none redid a segment.

`run_seconds` goes from the request to close until publication ([whose clock](../testing/demo.md)). Bytes sent are those of the busiest
server, and memory is the highest peak of any server. A GB is 10^9 bytes.

## 10,000 firms, 300,000 invoices: merging by partner

9b0cdbe runs the same solver on [accounts rather than invoices](../join/join.md). It still has both breaks.

| Commit | Run | `run_seconds` | ANDs an invoice | Layers | GB sent | Peak GB | Cleared cents |
|---|---|---|---|---|---|---|---|
| `baseline` | 1 | 164.7 | 235,367 | 163,471 | 12.52 | 2.32 | 6,947,799,699 |
| 9b0cdbe | 1 | 119.0 | 130,863 | 176,833 | 8.94 | 1.45 | 6,947,799,699 |
| `baseline` | 2 | 163.8 | 235,369 | 163,471 | 12.54 | 2.31 | 6,947,799,699 |
| 9b0cdbe | 2 | 114.5 | 130,852 | 176,833 | 8.94 | 1.46 | 6,947,799,699 |
| `baseline` | 3 | 157.6 | 235,385 | 163,471 | 12.56 | 2.35 | 6,947,799,699 |
| 9b0cdbe | 3 | 115.3 | 130,852 | 176,833 | 8.95 | 1.45 | 6,947,799,699 |

**Medians: 163.8 s and 115.3 s, 1.42 times as fast, for the same value to the cent.** Gates fell by 44% and time by only 30%:
bytes fell by 29%, and layers rose by 8%.

## 40,000 firms, 1,200,000 invoices: all changes up to dbf2faa

dbf2faa adds [the new solver](../former-solvers/solver.md), [the work on CPU](engine-speed.md) and the fixes for both breaks.

| Commit | Run | `run_seconds` | ANDs an invoice | Layers | GB sent | Peak GB | Cleared cents |
|---|---|---|---|---|---|---|---|
| `baseline` | 1 | 445.0 | 236,352 | 170,496 | 51.88 | 3.90 | 27,596,283,776 |
| dbf2faa | 1 | 180.7 | 101,854 | 81,807 | 28.30 | 3.94 | 27,596,283,767 |
| `baseline` | 2 | 428.5 | 236,356 | 170,496 | 51.81 | 3.97 | 27,596,283,776 |
| dbf2faa | 2 | 180.8 | 101,850 | 81,807 | 28.30 | 3.93 | 27,596,283,767 |
| `baseline` | 3 | 421.7 | 236,353 | 170,496 | 51.82 | 3.92 | 27,596,283,776 |
| dbf2faa | 3 | 178.9 | 101,846 | 81,807 | 28.25 | 3.91 | 27,596,283,767 |

**Medians: 428.5 s and 180.7 s, 2.37 times as fast. The new solver clears 9 cents less**, of 276 million whole units: a loss
of 3e-10 against the baseline. Memory is no better. The CPU time of the whole command fell from 11,241 s to 4,438 s (medians).

## 10,000 firms, 300,000 invoices: all changes up to f5a55c2

Seed 201, which we had kept back from all tuning:

    cargo build --release
    tools/bench 10000 market 201

| Commit | Run | `run_seconds` | ANDs an invoice | Layers | GB sent | Peak GB | Cleared cents |
|---|---|---|---|---|---|---|---|
| `baseline` | 1 | 175.5 | 234,939 | 163,471 | 12.50 | 2.33 | 6,736,862,302 |
| f5a55c2 | 1 | 60.2 | 57,822 | 44,442 | 3.48 | 1.22 | 6,736,862,288 |
| `baseline` | 2 | 168.7 | 234,931 | 163,471 | 12.52 | 2.27 | 6,736,862,302 |
| f5a55c2 | 2 | 60.3 | 57,821 | 44,442 | 3.47 | 1.25 | 6,736,862,288 |
| `baseline` | 3 | 168.0 | 234,925 | 163,471 | 12.52 | 2.27 | 6,736,862,302 |
| f5a55c2 | 3 | 59.0 | 57,818 | 44,442 | 3.46 | 1.24 | 6,736,862,288 |

**Medians: 168.7 s and 60.2 s, 2.80 times as fast. f5a55c2 clears 14 cents less**, of 67 million whole units: a loss of 2e-9
against the baseline. It sends 72% fewer bytes and needs 46% less memory. The CPU time of the whole command fell from 3,317 s to 912 s (medians).

## 400,000 firms, 12 million invoices: three tries at 1fb5f1a, none finished

The baseline is too slow at this size, so we ran only 1fb5f1a, on a machine of the same kind. We could give a command 900 s at most there:

    cargo build --release
    timeout 900 tools/bench 400000 market 201

| Run | Outcome | CPU time until then |
|---|---|---|
| 1 | stopped at 900 s | 22,593 s |
| 2 | stopped at 900 s | 22,898 s |
| 3 | stopped at 900 s | 22,928 s |

**So we have no `run_seconds`, bytes, memory or cleared value from these runs.** The 900 s cover generating, sending, the run, fetching and the
demo's own check. We had expected 11 to 13 minutes for all that, from 748.9 s for the run alone at 92117cf on a Xeon, and guessed wrong.
Each try wrote its economy and kept 25 cores busy on average, so none sat idle for long. But `tools/bench` prints its figures only at the end and we kept no logs,
so we cannot say how far they came, nor whether the machine or the code was slower than we thought. Next time: no limit, and keep the servers' logs.

### Why they did not finish

With no limit, `c4b40b9` ran the same economy on a 32-core Xeon with AVX-512 in **482.9 s**, where 92117cf had needed 748.9 for another seed. So the code had not become slower.
The machines of this page have only AVX2. On one of them `c4b40b9` took 338.7, 285.7 and 296.3 s for a quarter of the size (`tools/bench 100000 market 201`), and
over 7,000 s of CPU. That points to some 18 minutes at full size. We had compared two processors, and blamed the code. [A kernel for them](engine-speed.md#processors-without-avx-512) followed.

## What these figures do not show

- **Which change gained what.** Each table spans many commits, and the tables differ in size or seed, so they do not compare with each other.
- **Separate machines.** Here seven servers share 32 cores and talk over loopback. [At full scale](full-scale.md) the links set the pace.
  Some of the second gain may belong to the shared machine alone: since 19060d4 the demo gives each server a third of the cores for its parallel loops.
- **The optimum.** We compared the commits with each other, on one kind of economy. Harder ones lose more: see [the search](../former-solvers/solver-search.md).
- **Layers like for like.** `baseline` and 9b0cdbe count 6 layers for an exchange and dbf2faa counts 3, so a small part of that fall is bookkeeping.
  By f5a55c2 the count of ANDs and layers had changed further, so trust seconds and bytes first.
