# Economies, and who says what the optimum is

## The problem

"A run finds the largest set of setoffs" can only be tested against inputs and an optimum. We have one real network
(Sarafu, 94,223 debts) and it is 100 times too small, so the inputs are made up. That invites two ways of fooling
ourselves: economies that happen to suit the solver, and a reference that shares its mistakes.

## Seven kinds, and why `nightly` is the one to watch

An oblivious solver moves flow a hop or two in a round, so what makes an economy hard is the length of its cycles
and the spread of its amounts, and not its size. The kinds vary exactly that: `market` (short cycles), `tiers` and
`deep` (few, long ones), `regions` and `circle` (large diameter), `wild` (uneven amounts).

All six describe a cooperative's *first* night, on which up to 31% of debt can be cleared. Every later night starts
from what clearing left, which has no cycles, and only 1.3% can be cleared. A solver that lost 0.01% of all debt
would look perfect on `market` and would lose 0.8% of what there was to gain on `nightly`. So results are always
scored against the optimum, never against total debt.

The kinds were first designed in a throwaway Python script. The Rust generator is written afresh from the same
distributions. As a check that nothing was lost on the way, here is the share that can be cleared at 4,000 firms:

| | market | wild | tiers | deep | regions | circle | nightly |
|---|---|---|---|---|---|---|---|
| Script, seed 1 | 29.7% | 4.4% | 4.2% | 12.8% | 29.9% | 29.9% | 1.6% |
| `generate`, seeds 1 and 2 | 29.8, 30.3 | 5.0, 4.8 | 4.0, 3.9 | 8.8, 10.2 | 29.2, 30.7 | 29.0, 31.5 | 1.3, 1.6 |

`deep` is the one that differs by more than the two seeds do. It hangs on the few firms that sell back down the chain,
and we did not draw enough seeds to tell whether that is chance.

`nightly` has fewer rows than `--invoices` asks for: 8.1 million for 12 million. We could have issued more until
the count was right, but that makes a denser economy than the one on which the design was tried. The catch is that
a timing on `nightly` is not a timing on 12 million invoices, so the benchmark's default is `market`.

## The reference is OR-Tools; our own solver only makes economies

`nightly` needs an exact solution for each of 8 to 30 earlier nights, inside `gridlock generate`.

| Option | 12 million invoices | Why not |
|---|---|---|
| Call OR-Tools from `generate` | 92 to 127 s a night, with reading the file | The binary would need Python |
| Bind LEMON | 70 to 140 s in the design's experiments | A C++ build for every operator, for a test aid |
| Our own cost scaling, warm-started from the night before | Not built | The plan, until the next row proved enough |
| **Our own primal-dual** | **19 to 22 s**, and 5 s to read the file | |

Every invoice costs the same, and an economy's distances are short, so a few rounds of Dijkstra and push-relabel
finish the job. A general solver cannot assume that. It takes 250 lines, needs no warm start, and makes `nightly`
at 400,000 firms in 196 s. It would be slow on a graph with a very long chain: one round for each distinct distance.

It agreed with OR-Tools to the cent on all 38 economies that we tried, from 4,000 to 400,000 firms
(`cargo run --release --example optimum`, against `tools/optimum.py`), and a property test looks for an improving
cycle with Bellman-Ford. Even so, every published share of the optimum comes from OR-Tools. That script also reads the
CSV and checks the result on its own, so a mistake in our parser cannot hide on both sides. Reading the two side by side
later found one difference: the script did not count an invoice whose two sides stand in two rows, and called a right result
wrong. `generate` writes no such rows, so no figure changed.

Those 20 s on one core are also the honest yardstick for the price of privacy.

## Ids: exact in a file, forgiving in a book

A firm's client matches `INV-0042` with `42`. In an economy those are two invoices, and `a-1` and `A1` are two firms.
Numbering firms in order of appearance would avoid the clash, but a firm's identity would then change from one
night's file to the next. So an id that the client would leave alone is used as it is, and any other is replaced by its
hash. The demo and the rehearsal share this code, which is one reason why their results are equal bit for bit.

Repeated rows are not cleaned up here: they go to the same `Book::lay_out` as a real firm's, which makes them match
nothing. The checker and the reference apply that rule on their own, or repeats would look like value that the solver lost.
