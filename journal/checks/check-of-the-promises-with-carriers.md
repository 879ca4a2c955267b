# The check of the promises with carriers

Carriers, quicker takeovers, books in pieces, the solver's steps, the upgrade and lasting withdrawals were new. A model that wrote none of them played [all 94 scenes](../../docs/promise-list.md) once on a release build of 807bcaea, with seed 3901. No person checked this.

**No book was lost, and no server gave a wrong result. One night missed its limit of time, and two known issues still settle a debt twice.**
Nothing later was played, so not ab440f1a, which changes the solver only above 65,536 firms.

| Scene | 807bcaea |
|---|---|
| `nights-of-trade` | **Broken**: P73. Its second night was at 90% after the 240 s allowed. |
| `two-numbers-and-two-wrong-answers` | **Broken**: P5, P43, P45, as before. It plays [a debt that is billed anew](../bugs/debt-billed-anew.md), and [two firms that misstate what they booked](../bugs/two-wrong-answers-settle-twice.md). |
| `rush-before-a-cutoff`, 30,000 firms due | Kept, 32,518 in time |
| The other 91 | Kept |
| The 41 reproductions of the bugs of 07b5525, unchanged | All pass |

Without the rush, that was 123 runs, 2,665 commands of firms and 1,096 faults. The scenes judge 124 of the 132 rows.
Up to 17 scenes and five reproductions ran at once on 18 of 32 shared cores, at a load of about 150 to 280. The rush came after them, at 100 to 140. No limit, workload or seed was changed.
`thief` and `next-release` were built apart, from the same sources.

## The night that was late

This is [the open issue of small nights on crowded cores](../bugs/a-night-under-faults-misses-its-limit.md). The night went through 24 committees, under a fault about every nine seconds. It kept advancing: the longest time without a new checkpoint was 20 s.
Its first committee sat for 42 s and got to 41%, and the night before had taken 206 s.

We suspected that small nights had become slower. So we ran `demo` for 16 firms on both builds, once, side by side on those cores:

| | a90c7f3c | 807bcaea |
|---|--:|--:|
| Elapsed | 66 s | 66 s |
| Processor time | 65 s | 70 s |
| Layers | 20,810 | 19,738 |

That points to the crowding, most of which was the check's own. It does not prove it, since `demo` has no faults. The scene was not played again, so its later nights and its last accounts were not judged.

## What the new scenes showed

P130, P131 and P132 are new rows. No row or earlier scene was changed.

| Scene | Seen |
|---|---|
| `workers-carry-long-tables` | 4,000 invoices on up to three shards, with a liar, a killed worker and a lost disk. The night equals its rehearsal. That its tables have several carriers follows from their sizes, and was not observed. |
| `a-large-book-outlives-all-its-disks` | All seven disks are lost in turn, and after each loss every other server is killed once. A book padded to 100,000 slots is then recovered with its 50 invoices. |
| `the-last-server-is-upgraded-late` | Five servers of f74d5809 compute a night beside two upgraded ones. With six upgraded, the next waits, while books are saved and statements fetched. Once all seven have met, five finish it after a crash of all. |
| `the-last-server-is-left-behind` | The same, but the seventh stays away. Version 2 lets the night go on, and the seventh catches up later. |
| `withdrawn-invoices-return-after-months` | A withdrawn e-invoice and a credited one come back after 80 days on a new computer, and are not set off. After `--undo` the first is. |

## Since the last check

- In `book-that-does-not-fit-in-memory`, no server passed 550 MiB while the book was saved, or after its run was abandoned. Computing that run still does: the scene killed 12 times, against 183 before. The first `abandon` worked, and the next run was right.
- [The paused worker](check-of-the-promises-with-workers.md#a-paused-worker-died) lived, on both builds. Why it once died is still unknown.

## An earlier build

On 726ea77b these 32 scenes were played, and all were kept, with 39 runs and 404 faults. The other 62 and the reproductions were not played there.

`a-large-book-outlives-all-its-disks`, `a-run-under-faults-equals-its-rehearsal`, `a-run-while-the-run-ports-are-flooded`, `bank-statements-and-copied-exports`, `book-that-does-not-fit-in-memory`, `corrected-e-invoices`, `doubtful-files`, `firms-that-choose-nothing`, `folders-of-the-last-release`, `four-operators-lose-a-worker`, `honest-shapes`, `large-books-to-a-new-disk`, `liar-hoards-the-timeout`, `liars-have-honest-leaders-banned`, `nights-with-failing-workers-and-a-liar`, `nights-with-two-liars`, `no-threads-for-a-while`, `one-crash-and-a-server-that-keeps-pausing`, `one-liar-spoils-a-night-of-untidy-books`, `ordinary-economies`, `paid-bills-that-try-to-come-back`, `partition-of-distant-servers`, `power-cut-after-64-mib`, `servers-of-the-last-release`, `silent-calls-to-the-run-port`, `the-last-server-is-left-behind`, `the-last-server-is-upgraded-late`, `torn-write-of-a-large-book`, `two-economies-look-alike`, `two-liars-spoil-a-night-of-untidy-books`, `withdrawn-invoices-return-after-months`, `workers-carry-long-tables`.

## Not checked

- No scene judges P15, P96, P110, P119, P120, P128, P129 or P132, nor P118's refusal of later data.
- A row that is kept held in these scenes only. [Known issues](../../docs/known-issues.md) that no scene plays break others. Among them, a paid e-invoice that is sent again after 30 days breaks P111 and P127, and a book over its quota breaks P111 and P131.
- Neither page was played, nor the longer histories of `--long`, nor a second seed, nor a liar who spoils a book's pieces.
