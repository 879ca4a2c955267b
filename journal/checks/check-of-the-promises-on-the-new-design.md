# The check of the promises on the new design

The solver, the firm's side, the importers and the servers' platform were replaced at once. A model that wrote none of them played [the scenes](../../docs/promise-list.md), and tried as a user to have a debt settled twice. No person checked this.

**No book was lost, and no server gave a wrong answer. The firm's new rules let a paid bill be set off, or a setoff repeat, in 16 of 41 stories.** Most of that was mended while the check ran, so it covers four builds, and **none of them was played whole.**

| Build | Has | Played |
|---|---|---|
| 397fc73d, release | The new design | 39 scenes, on an overloaded machine |
| 78a92849, release | The first mends of the firm's rules | 52 scenes, and the reproductions of old bugs |
| c6f9ccbe, debug | A firm is told of a book that it has not sent | 4 scenes |
| ac5be7b7, debug | The second mends | 3 scenes |

The seed was 3901, and 1 for the stories at 397fc73d. No limit, workload or seed was changed to make a scene pass.

## Settling a debt twice

The stories are in `tools/promise_check/scenes/twice.py`. Each has two firms of its own on seven real servers, and all share their runs. Most came from reading the rules for what the design's model leaves out: mixed kinds of file, several exports, corrections and migration.
Nobody in them says anything false. Where a bill is paid, the creditor just has not heard of it.

| What a firm does | Found at | Now |
|---|---|---|
| Sends an untouched export again, or adds to it, after a credit note or a correction (3 stories) | 397fc73d | Mended at 78a92849 |
| Runs any command on a computer whose failed sending is older than another computer's e-invoices (2) | 397fc73d | Mended at 78a92849 |
| Has its export away for one round of `watch`, beside e-invoices (2, one repeats a setoff) | 397fc73d | Mended at 78a92849 |
| Withdraws a bill first thing under a new key, or just before (2) | 397fc73d | Mended at 78a92849 |
| Leaves yesterday's export in the watched folder (2, one repeats a setoff) | 397fc73d | Mended at 78a92849, if the two share an invoice. **Otherwise open** |
| Sends a later file that repeats a bill, and not its payment on account | 78a92849, made by that mend | Mended at ac5be7b7 |
| Sends an export again after e-invoices that lack its bill | 397fc73d | Mended at ac5be7b7 |
| Adds a row under another number for an e-invoice that was set off and has gone (repeats a setoff) | 397fc73d | Mended at ac5be7b7 |
| Withdraws and pays an e-invoice, which is credited and issued anew before its file goes | 397fc73d | Mended at ac5be7b7. **Open** if it gave a pay day instead |
| Leaves two exports in the folder that are under five minutes apart | 397fc73d, as the stories above | **Open** |
| Withdraws a bill whose export is not sent yet, and is told `no_such_invoice` | 397fc73d | **Open** |
| Sends an older export of the same day, first thing after the upgrade | 397fc73d | **Open** |

Each open one has a test that is expected to fail, in `comebacks.rs` and `stale.rs` of the firm's scenes or in the client's search. So P48, P111, P112, P113 and P116 are **broken**, and two of the three scenes of stories fail until that is mended.

Nothing was settled twice by renumbering, merging or splitting a bill, also during its run, on a second computer or after a new key. Nor by a failed undo in a backup, by Python after the command line, by an upgrade during a run, or by the program of f74d5809 before or after the new one.

Two guesses from the code were wrong. An e-invoice that names a paid one is left out by the importer. And a credit note that only f74d5809 had seen does hold the reissue back.
One more story, an e-invoice that is billed anew without a word before the upgrade, was set off twice by both programs. That is a known issue, and it is not counted above.

## The other scenes

Of 84 scenes 78 were played, with 117 runs, 3,400 commands of firms, 1,121 rounds of load and 1,091 faults. **On the last build that played them, 75 passed and three failed**: the two of stories, and `two-numbers-and-two-wrong-answers`.
The nights with liars, the races and the nights with lost folders passed at 397fc73d, and were not played after the mends. Of the 41 reproductions of the bugs of 07b5525, 40 pass at 78a92849, unchanged. The rest, of clearing, have no verdict here.

**Ten scenes missed a limit of time at 397fc73d.** The machine's load was mostly 250 to 320 on 32 cores. For the first seven minutes 14 scenes ran at low priority, and had five cores in all when we looked.
They were `nights-of-trade`, `a-run-under-faults-equals-its-rehearsal`, `outages-of-three-and-of-seven`, `payments-that-equal-a-setoff`, `recovery-after-statements-are-erased`, `restored-folder-and-second-computer`, `corrected-e-invoices`, `pay-days-reasons-and-secrets`, `stolen-key` and `firms-that-choose-nothing`.
The six whose logs we read had reached 40 to 81% of their runs. Each of the ten was played again on a mended build, with 13 cores for about seven scenes and a load of 90 to 240, and kept its limits.
The five nights of `nights-of-trade` then took 82, 79, 94, 97 and 91 s of 240, and the whole scene of the run under faults 173 s of 600. No idle machine was had, so these are no measure of the new solver.

Apart from time, these failed:

- `restored-folder-and-second-computer` and `stolen-key` broke P21 at 397fc73d: `status` did not show that a book had come from elsewhere. Both pass at c6f9ccbe.
- `two-numbers-and-two-wrong-answers` shows two known issues, as before.

`notice-after-a-refresh` passes for the first time, and `a-python-loop-that-ends-at-a-setoff` passes again.

## Changes to the check

- `last-days-over-summer-time-and-a-month-end` moves the clocks by eleven weeks, so its exports were refused as old. They now get the moved time. The firm with a pay day chooses no margin, which was the default. All last days are as before.
- `old-keys-and-members-while-firms-enrol` failed at 78a92849 by two intended changes. Its first folder now meets the servers before its key is replaced, and must still be told `wrong_key`. The new key runs `recover` before it exports, as the guide says.
- `an-operators-old-charter` also tries a fresh copy with an old date in it.
- `firms-that-choose-nothing` is new, for P114 to P117. It first asked for books of equal size, and failed since the later one was a byte longer, as its public header is once it names a run. It now asks that the book does not shrink.
- The two stories of yesterday's export first wrote both files within seconds. They now date it a day back, and the first form is a story of its own.
- Four stories were not set at first, since they exported before the upgrade or the new key, which `watch` refuses by design. They now export afterwards.

## Not played

For lack of time: `two-liars-spoil-a-night-of-untidy-books`, `liar-hoards-the-timeout`, `large-books-to-a-new-disk`, `book-that-does-not-fit-in-memory`, `rush-before-a-cutoff` and `upgrade-under-faults`. So P72 was not checked, and P19 only with 200 firms.
The stories of old folders were last played at 78a92849. The descent's tuning changed after 397fc73d, and the settlement after 78a92849.

P118 to P120 are new rows without a scene. Neither page was played, nor Python's wheel, nor any story that takes 30 days.
