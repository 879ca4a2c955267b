# Results on the list of promises, from 07b5525 to 0471bbe3

These are the checks of [the list](../../docs/promise-list.md) before the first release. Every check and review was a model's.

A result is *kept*, **BROKEN**, or *not checked*. Kept means only that the check did not break it, and a number after it counts the comparisons that were made.
The results at 07b5525 come from reviews with aimed reproductions, and from *histories*: 16 recorded lives of a cooperative with 401 runs under overlapping faults, and one of 34 runs by a second check.
Later results come from `tools/check-promises`. **The columns end before the present solver and firm's rules:** [the journal](check-of-the-promises-on-the-new-design.md) has their check.

## What was played

| Kind | Scenes | Broken at 07b5525 | At 5314d9f | At 4a06697, with the new solver | At f46d4e0f | At 15c3f5e | At 66e42cc | At 640f95c | At 8dbce6d | At 8dbce6d, second playing | At c01a30e | At 0471bbe3 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `altered-files` | `one-flipped-bit-in-a-firms-folder` | not played | not played | not played | not played | **1 of 1** | 0 of 1 | 0 of 1 | **1 of 1** | 0 of 1 | 0 of 1 | 0 of 1 |
| `amendments` | `amended-expiry`, `blind-signature`, `books-that-never-expire`, `former-operators-and-old-proposals`, `replacement-of-an-operator` | **4 of 4** | 0 of 4 | 0 of 4 | 0 of 5 | 0 of 5 | 0 of 5 | 0 of 5 | **3 of 5** | 0 of 3 | 0 of 5 | 0 of 5 |
| `clearing` | `a-night-until-optimal`, `honest-shapes`, `ordinary-economies` | **1 of 1** | **1 of 1** | 0 of 1 | 0 of 3 | 0 of 3 | 0 of 3 | 0 of 3 | **1 of 3** | 0 of 1 | 0 of 3 | 0 of 3 |
| `clocks` | `book-completed-after-the-cutoff`, `book-in-time-after-wrong-clocks`, `clocks-step-back-while-books-arrive`, `outage-over-three-cutoffs` | **3 of 4** | 0 of 4 | 0 of 4 | 0 of 4 | 0 of 4 | 0 of 4 | 0 of 4 | **3 of 4** | **1 of 3** | 0 of 4 | 0 of 4 |
| `corrected-invoices` | `corrected-e-invoices` | **1 of 1** | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | **1 of 1** | 0 of 1 | 0 of 1 | 0 of 1 |
| `damaged-disks` | `a-server-that-is-still-copying`, `one-flipped-bit-in-a-large-store`, `three-lost-disks-and-wrong-starts` | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 2 | 0 of 3 | 0 of 3 | 0 of 3 | **2 of 3** | 0 of 2 | 0 of 3 | 0 of 3 |
| `enrolment` | `old-keys-and-members-while-firms-enrol` | not played | not played | not played | not played | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | not played | 0 of 1 | 0 of 1 |
| `failing-calls` | `no-threads-for-a-while`, `one-failed-listing-of-votes`, `stalled-syncs-and-a-full-disk` | **2 of 2** | 0 of 2 | 0 of 2 | 0 of 3 | 0 of 3 | 0 of 3 | 0 of 3 | **1 of 3** | 0 of 1 | 0 of 3 | 0 of 3 |
| `failures-at-scale` | `one-crash-and-a-server-that-keeps-pausing` | not played | not played | not played | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | not played | 0 of 1 | 0 of 1 |
| `floods` | `a-run-while-the-run-ports-are-flooded`, `silent-calls-to-the-run-port` | **1 of 1** | 0 of 1 | 0 of 1 | 0 of 2 | 0 of 2 | 0 of 2 | 0 of 2 | **1 of 2** | not played | 0 of 2 | 0 of 2 |
| `hostile-books` | `book-that-does-not-fit-in-memory`, `expired-book-keeps-its-room`, `padding-shuts-out-an-honest-book` | **3 of 3** | 0 of 2 | 0 of 3 | 0 of 3 | 0 of 3 | 0 of 3 | 0 of 3 | **1 of 3** | 0 of 1 | 0 of 3 | 0 of 3 |
| `hostile-files` | `a-supplier-aims-at-pay-days-and-lengths`, `files-that-hang-the-importer`, `supplier-rewrites-the-contacts` | **2 of 2** | 0 of 2 | 0 of 2 | 0 of 2 | 0 of 3 | 0 of 3 | 0 of 3 | **1 of 3** | 0 of 1 | 0 of 3 | 0 of 3 |
| `imports` | `doubtful-files` | **1 of 1** | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | not played | 0 of 1 | 0 of 1 |
| `impostors` | `an-operators-old-charter`, `spies-and-impostors` | not played | not played | not played | 0 of 1 | 0 of 2 | 0 of 2 | 0 of 2 | **1 of 2** | 0 of 1 | 0 of 2 | 0 of 2 |
| `known-issues` | `an-interrupted-addition`, `two-numbers-and-two-wrong-answers`, `what-only-the-old-folder-knew` | not played | not played | not played | not played | not played | not played | **3 of 3** | **2 of 3** | **1 of 2** | **1 of 3** | **1 of 3** |
| `large-stores` | `large-books-to-a-new-disk`, `power-cut-after-64-mib` | **2 of 2** | 0 of 2 | 0 of 2 | 0 of 2 | 0 of 2 | 0 of 2 | 0 of 2 | 0 of 2 | not played | 0 of 2 | 0 of 2 |
| `liars` | `nights-with-a-liar-and-a-fault`, `nights-with-two-liars` | 0 of 1 | 0 of 2 | 0 of 2 | 0 of 2 | 0 of 2 | 0 of 2 | 0 of 2 | 0 of 2 | not played | 0 of 2 | 0 of 2 |
| `liars-in-runs` | `liar-hoards-the-timeout`, `one-liar-spoils-a-night-of-untidy-books`, `two-liars-spoil-a-night-of-untidy-books` | **1 of 1** | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 3 | 0 of 3 | 0 of 3 | **1 of 3** | not played | 0 of 3 | 0 of 3 |
| `liars-in-the-log` | `liars-have-honest-leaders-banned` | **1 of 1** | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | not played | 0 of 1 | 0 of 1 |
| `liars-to-firms` | `two-liars-forge-answers-and-receipts`, `two-liars-tell-a-firm-the-same-story` | not played | not played | not played | **2 of 2** | 0 of 2 | 0 of 2 | 0 of 2 | **2 of 2** | 0 of 2 | 0 of 2 | 0 of 2 |
| `load` | `a-run-under-faults-equals-its-rehearsal`, `nights-of-trade`, `outages-of-three-and-of-seven` | 0 of 2 | **2 of 3** | **1 of 3** | 0 of 3 | 0 of 3 | 0 of 3 | 0 of 3 | **2 of 3** | 0 of 1 | 0 of 3 | 0 of 3 |
| `notices` | `notice-after-a-refresh` | **1 of 1** | **1 of 1** | **1 of 1** | **1 of 1** | **1 of 1** | **1 of 1** | **1 of 1** | **1 of 1** | **1 of 1** | **1 of 1** | **1 of 1** |
| `old-folders` | `nights-with-lost-and-restored-folders`, `recovery-after-statements-are-erased`, `restored-folder-and-second-computer`, `whole-exports-from-older-folders` | **2 of 2** | 0 of 3 | 0 of 3 | 0 of 3 | 0 of 4 | 0 of 4 | 0 of 4 | **4 of 4** | 0 of 4 | 0 of 4 | 0 of 4 |
| `order` | `longest-overdue-of-200`, `longest-overdue-of-65` | **1 of 1** | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 2 | 0 of 2 | 0 of 2 | **2 of 2** | 0 of 2 | 0 of 2 | 0 of 2 |
| `privacy` | `an-export-that-has-not-changed`, `two-economies-look-alike`, `what-each-server-holds` | not played | not played | not played | not played | not played | not played | **1 of 3** | **1 of 3** | **1 of 1** | 0 of 3 | 0 of 3 |
| `races` | `books-race-crashes-of-all-seven`, `books-race-the-close` | not played | not played | not played | not played | 0 of 2 | **2 of 2** | 0 of 2 | 0 of 2 | not played | 0 of 2 | 0 of 2 |
| `refresh` | `old-seeds-after-a-refresh` | **1 of 1** | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | **1 of 1** | 0 of 1 | 0 of 1 | 0 of 1 |
| `rush` | `rush-before-a-cutoff` | not played | not played | not played | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | not played | 0 of 1 | 0 of 1 |
| `slow-links` | `names-that-get-no-answer`, `partition-of-distant-servers` | **2 of 2** | 0 of 2 | 0 of 2 | 0 of 2 | 0 of 2 | 0 of 2 | 0 of 2 | 0 of 1 | 0 of 1 | 0 of 2 | 0 of 2 |
| `stolen-keys` | `stolen-key`, `thief-sends-a-false-escrow` | **2 of 2** | 0 of 2 | 0 of 2 | 0 of 2 | 0 of 2 | 0 of 2 | 0 of 2 | **2 of 2** | 0 of 2 | 0 of 2 | 0 of 2 |
| `taking-part` | `pay-days-reasons-and-secrets` | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | **1 of 1** | 0 of 1 | 0 of 1 | 0 of 1 |
| `telling-firms` | `expiry-suspension-and-abandonment` | **1 of 1** | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | **1 of 1** | 0 of 1 | 0 of 1 | 0 of 1 |
| `terms` | `a-night-until-balanced`, `last-days-over-summer-time-and-a-month-end`, `proposals-lapse-after-seven-runs`, `too-few-signers-and-changes-behind-a-closed-run` | not played | not played | not played | not played | not played | not played | 0 of 4 | **2 of 4** | 0 of 1 | 0 of 4 | 0 of 4 |
| `torn-writes` | `torn-write-of-a-large-book`, `torn-write-on-all-seven` | **1 of 1** | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 2 | 0 of 2 | 0 of 2 | 0 of 2 | not played | 0 of 2 | 0 of 2 |
| `trying-it` | `demo-equals-its-rehearsal` | not played | not played | not played | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | **1 of 1** | 0 of 1 | 0 of 1 | 0 of 1 |
| `upgrades` | `upgrade-under-faults` | not played | not played | not played | 0 of 1 | 0 of 1 | 0 of 1 | 0 of 1 | **1 of 1** | not played | 0 of 1 | 0 of 1 |
| `watch` | `a-python-loop-that-ends-at-a-setoff`, `payments-that-equal-a-setoff`, `watch-with-a-gap-in-the-statements` | **2 of 2** | 0 of 2 | **1 of 2**, by a mistake of the scene | 0 of 2 | 0 of 2 | 0 of 2 | 0 of 3 | **3 of 3** | **1 of 3** | 0 of 3 | **1 of 3** |

**At 07b5525** each kind that aims at a known bug fails. Three of the scenes have no verdict there: one was written later, and in two the check's own load sent books with old sequence numbers, which was then mended.

**At 5314d9f** we played 44 scenes once, with seed 1, a debug build and nine scenes at a time on five cores. They had 56 runs, 1,036 commands of firms, 607 rounds of load and 499 faults. Three scenes failed, and a fourth does by its first limit.
`honest-shapes` and `notice-after-a-refresh` show known issues. In `a-run-under-faults-equals-its-rehearsal`, a run of 200 firms was not published within 600 s, while a fault came about every ten seconds.
It was at 90% and advancing, in its 43rd committee. So we saw no standstill, but it counts as a failure, and it was not played again. The same scene took 345 s at 07b5525, with a release build, and 519 s at 8e68ea9, with a debug build.

`nights-of-trade` allows a night 240 s. It missed that once at 07b5525, and once at 7bcf216, where the run was at 91% and advancing. The limit was then raised to 600 s. That is less strict, so the second check put it back.
At 5314d9f its first night took 384 s, which is the fourth failure. And `book-that-does-not-fit-in-memory` showed nothing there: the book was refused as over its quota, which the scene did not notice. It now requires that the book is saved.

The slow scene, `one-flipped-bit-in-a-large-store`, was played alone. It fails at 07b5525, passes at 5314d9f, and has not been played since.

**At 4a06697, with the new solver** (splitting and pivots, which were merged in for the check), a second check played the 44 scenes once, with seed 1 and a release build. **Later commits are not checked.** They change the dating of books, the reserve of room, imports and `watch`, among other things.
There were 57 runs, 1,035 commands of firms, 439 rounds of load and 363 faults. `a-run-under-faults-equals-its-rehearsal` had three cores to itself, and passed in 386 s. The others were played seven at a time, on four cores until that one had ended and then on seven, of a busy machine. Three scenes failed:

- `notice-after-a-refresh` shows a known issue.
- In `nights-of-trade` the five nights took 313, 98, 112, 30 and 21 s. The scene was still played with 600 s, and is judged here by 240 s, which the first night missed. It was not played again, and **that failure is open.**
  The night had 24 committees, and never stood still: 160 s went to work that was kept, 82 s to work that faults undid and to noticing them, and 69 s to choosing committees.
- `watch-with-a-gap-in-the-statements` expected a setoff of invoices that the client now holds back, since they [may bill others anew](../bugs/debt-billed-anew.md). `watch` told of all that was set off.
  The scene's firms now confirm that these are new debts, and the scene makes sure of the setoff. So mended, it passes here and still fails at 07b5525.

The fixes to timeouts and to the list of committees did not make these runs wait. In `a-run-under-faults-equals-its-rehearsal`, choosing a committee took 3.3 s on average at 07b5525, 3.4 s at 5314d9f and 3.0 s here, and never 10 s.
What varies is the work that was kept: 136, 268 (unfinished) and 222 s, with different builds, solvers and shares of the processor. So a limit of time in these scenes also measures the machine.

The histories do not judge the amount of an invoice that the client holds back and says so, and it holds back more now. In `nights-of-trade` and `nights-with-lost-and-restored-folders`, that was 195 of 1,023 listed invoices, against 66 of 984 at 5314d9f.

**At 159a2bf8** the same command was run once more, on 32 otherwise idle cores with 16 scenes at a time, by a model that wrote some of the fixes. The tables below do not have that run. Of 44 scenes 42 passed, `nights-of-trade` among them.
`notice-after-a-refresh` failed as before. `watch-with-a-gap-in-the-statements` could not set its scene, since the client held its new invoices back although the scene confirms them at once. It must be mended again.

**At f46d4e0f**, whose code is that of 159a2bf8, a third check played 57 scenes with seed 2701 and a release build, on four cores of a busy machine. Thirteen are new.
There were 74 runs, 1,249 commands of firms, 492 rounds of load and 428 faults. No book was lost, no setoff was wrong, and no run stood still. Three scenes failed:

- `notice-after-a-refresh` shows a known issue.
- Both scenes of `liars-to-firms` show a new one: [an old list of members is taken for the present one](../bugs/an-old-list-of-members.md) while too few servers are in reach. It has since been fixed.

`nights-of-trade` and the run under faults each had three cores to themselves. The five nights took 51, 31, 72, 74 and 51 s of the 240 allowed, and the run's whole scene 220 s.
In the rush, two servers were down, and 145 firms a second sent 30 invoices each on average, through a cutoff. All 11,601 were saved, 99% within 2.1 s. The 8,707 that were saved before the cutoff were in its run, by their receipts, and none of the 2,845 that began after it.
That run began by itself, and was not waited for. The specification's 30,000 need more cores.

`watch-with-a-gap-in-the-statements` now sends its new debts twice, since a confirmation counts only after the question. What it requires is unchanged, and it still fails at 07b5525.
Four new scenes were played twice, after mistakes of their own. Three misread the form of a cutoff in the status, and `spies-and-impostors` took servers that had died three seconds before for impostors.
The liar's `misleader` was written for this check.

`tools/browser-test` passed in Chromium, both served and from disk, and so did the Python module's tests, from a wheel. Firefox was not run. With the page's fix of its password taken out, `from-disk.js` fails in its first step. Another local page then guesses the firm's password in five tries.

**At ab2a306f**, after most of the later fixes to the firm's program, 23 scenes about firms, clocks and disks were played with seed 2702. They are not in the tables, and 22 passed.
In `nights-with-lost-and-restored-folders`, `watch` refused to send from a restored folder, as the guide says it will, and the scene's firm did not then take the newer book over. That was a gap in the scene, which earlier seeds had not met.
The firm now follows the guide, and its book must still be saved. So mended, the scene passed with the same seed. At 82d9b28c, `two-liars-tell-a-firm-the-same-story` passed too. At 15c3f5e, both scenes of `liars-to-firms` passed with seed 2701.

**At 15c3f5e** a fourth check played all 69 scenes, the slow ones too, with seed 4106 and a release build, on five cores of a very busy machine. Eleven are new.
There were 83 runs, 2,003 commands of firms, 519 rounds of load and 608 faults. No book was lost, no setoff was wrong, and no run stood still. Two scenes failed:

- `notice-after-a-refresh` shows a known issue.
- `one-flipped-bit-in-a-firms-folder` shows a new one: `verify` passes a book with a flipped bit in any of the 64 bytes of the firm's signature. The statements that were shown stayed true.

Other reviews attacked the same commit, and broke rows in ways that no scene plays. Those rows say "by a review's report", as far as the reports were in by then. This check did not repeat them, and the [journal](../README.md) has what became of them.

The three timed scenes were each played alone. The five nights of `nights-of-trade` took 20, 24, 33, 26 and 45 s of the 240 allowed, and the run under faults 270 s of 600.
In the rush all 14,516 books were saved, 99% within 1.6 s. The 10,824 from before the cutoff were in its run, by their receipts, and none of the 3,596 that began after it.

The checker was made stricter first, since these could have passed it:

| What could pass | What is checked now |
|---|---|
| A night of the histories that sets off nothing, or too little | Its total against OR-Tools, and every pair. All 21 such nights were exact. |
| A lost book of a firm that sent none that day | Its statement must have what remained the night before. |
| A client that holds back whatever it likes | Only in an account that has had a setoff, and nothing that is held back is set off. |
| A run that takes another book than the receipts name, while sendings race the close | In `races`, a partner's setoffs show which book each run took. There were 112 sendings, of which 30 got no receipts. |
| A statement that nobody can fetch, or faults that end early by an error of the scene | The first breaks a row, and the second leaves the scene not played. |
| An auditor's total that is wrong, beside a bound that equals the true total | Each figure by its name. |

The counts for P2 and P22 fell, because they had included each firm's lack of other firms' invoices. That now counts for P10.

Four scenes were played again after mistakes of their own, and none after a failure of the system. `torn-write-on-all-seven` no longer tore anything, since its book of 400 invoices now goes to the store of large books. Each store now has its scene.
`one-crash-and-a-server-that-keeps-pausing` asked for the forecast before the links were measured, and now requires one within a minute. Of the new scenes, one had a type error, and one compared the books of two firms whose tags differ in length.
Four of the new scenes were tried once before, with seed 77. That first showed the fault of `verify`, and that a liar may stand by for a night.

**The two mended scenes were reviewed.** `watch-with-a-gap-in-the-statements` is as strict as before: it requires the same, and its record shows the gap, with run 2 in the folder and run 1 missing.
`nights-with-lost-and-restored-folders` had become less strict: it excused any refusal for a newer book, also in a folder that had the newest. It now excuses one only in a folder that was put back from an older backup.
Seed 4106 meets no such refusal, so the scene was also played with seed 2702, which meets one, and passed.

**At 66e42cc** a fifth check played all 69 scenes once, unchanged, with seed 5208 and a release build.
There were 85 runs, 1,988 commands of firms, 595 rounds of load and 726 faults. No book was seen to be lost, no setoff was wrong, and no run stood still. Three scenes failed:

- `notice-after-a-refresh` shows a known issue.
- `books-race-the-close` and `books-race-crashes-of-all-seven` show a new one. If a `send` is killed after its book was admitted, then from the second sending after it the firm's new invoices are held back while runs are being cleared.
  The firm is told that they may bill again one that has left its accounts, although none has. Five of the six firms met this, and at one of them 20 of 30 circles missed a run.
  The folder counts a book without receipts as one that it may never have seen, and forgets that the servers have named it as the newest. That came with [a fix for debts that are billed anew](../bugs/debt-billed-anew.md).
  It breaks P20. The scenes also count it against P2, P22, P27, P30 and P46, since they allow nothing to be held back and tell a run's book by its setoffs. Those lacked just the rows that were held back, so for these firms they no longer show which book a run took. It has [since been fixed](../bugs/a-killed-sending-held-new-invoices-back.md).

`one-flipped-bit-in-a-firms-folder` now passes. The reviews' reports on 15c3f5e were not repeated, and the new column marks only what the README's known issues still list.

The three timed scenes each had four cores, while the others shared 17. The five nights of `nights-of-trade` took 30, 60, 59, 54 and 35 s of the 240 allowed, and the run under faults 384 s of 600.
In the rush all 11,601 books were saved, 99% within 2.1 s. The 8,759 from before the cutoff were in its run, by their receipts, and none of the 2,764 that began after it.

**At 640f95c** a sixth check played the 69 scenes once, unchanged, and eleven new ones, with seed 6310 and a release build, on five cores of a busy machine.
There were 103 runs, 2,249 commands of firms, 639 rounds of load and 995 faults. No book was lost, and no run stood still. Both scenes of `races` pass again. Five scenes failed:

- `an-export-that-has-not-changed` shows a new leak. A firm whose invoices are unchanged sends the very same book again, on the same day and for the same run, and otherwise a new one. So **one server sees between which sendings a firm's invoices changed**, whatever its padding.
  It was right eight times in eight, from its own disk alone. A supplier who works with that server can also put a guess of another firm's e-invoice into a watched folder, and learn whether it is exactly right. The threat model lists neither.
- `notice-after-a-refresh` shows a known issue.
- The three scenes of `known-issues` play five known issues that no scene had played, and each showed. Two settle a debt twice: by two numbers, and by two wrong answers.
  The others are a pay day and a credit note that a recovered folder lacks, and an interrupted `send --add`. Later commits have fixes for those three, which this check has not played.

Other reviews attacked the same commit. Rows that they broke say "by a review's report", as far as the reports were in by then. This check did not repeat them.

The five nights of `nights-of-trade` took 34, 36, 36, 61 and 43 s of the 240 allowed, and the run under faults 421 s of 600. Both shared their cores with work of low priority, and the rush had them alone.
In the rush all 14,502 books were saved, 99% within 1.8 s. The 10,890 from before the cutoff were in its run, by their receipts, and none of the 3,526 that began after it.

P104 to P110 were added from the guides. These parts of the list had been checked hardly or never:

| What | How it was checked |
|---|---|
| Who has which seed (P82, P83) | Each server's memory and disk were searched five times, through repairs, four lost disks and a refresh. Of 22 sets of seeds, only the two runs' release pads were with a server that must otherwise lack them. Seeds that a refresh derives are in no file, and were not sought. |
| What the size of requests shows (P82, P91) | The same firms did the same in two cooperatives, one with large setoffs and one with none. Ten commands sent the servers just as many bytes in both. |
| The page (P96) | Two clones at different paths built the same file. `tools/browser-test` passed in Chromium, served and from disk. No file of the browser's profile had the key, the password, a partner's id or a name in the clear. Firefox was not run. |
| Too few signers, and closed runs | Two or four operators changed nothing, also with one key given twice. A suspension, a cut quota and an amendment left a closed run alone. |
| The calendar | Six cutoffs by the clock, over the start of summer time and a month end, with two servers down at each. Every date and every invoice's last day was right. |

Six of the new scenes were tried before, with seed 77. That first showed the leak, and two mistakes of the scenes: one padded a book beyond its quota, and one compared how TLS happened to cut its records. None was played twice with seed 6310.

**At 8dbce6d** a seventh check played all 80 scenes, unchanged, with seed 7412 and a release build.
Time was short, so 77 scenes ran at once on 17 to 23 cores. That was far too many: about 900 threads were waiting for a core. **Only 36 scenes passed, and 43 failed, each by a limit of time for a run.**
In `partition-of-distant-servers` the servers did not come up within 120 s, so it was not played. The runs whose logs we read were slow and advancing. No book was seen to be lost, but most of these scenes never reached what they check.

The three timed scenes had three cores each. `nights-of-trade` passed, and so did the rush, in which all 8,705 books were saved, 99% within 3.4 s.
**`a-run-under-faults-equals-its-rehearsal` missed its 600 s**, at 83% and advancing, after 51 committees. It took 421 s at 640f95c. We have not shown whether the crowded machine, the seed or the code made the difference, and that failure is open.

To tell crowding from bugs, the 39 scenes that had failed or not been set by the fifth minute were played just once more, 14 at a time, with the same seed and limits. That has its own column, and takes back no failure.
Of those 34 passed, and five failed:

- `notice-after-a-refresh` and `two-numbers-and-two-wrong-answers` show known issues.
- `clocks-step-back-while-books-arrive` missed its 150 s again, at 91%, and `payments-that-equal-a-setoff` its 240 s, at 77%. Both runs were advancing, on cores that were still crowded.
- In `two-economies-look-alike`, the first `watch` of the firm without setoffs sent two servers 87 bytes more. All else was equal, and the firm with setoffs sent just what both had sent at 640f95c.
  That looks like one short request that was repeated because of timing. **We have not shown the cause, so it counts as a failure.**

`a-run-while-the-run-ports-are-flooded`, `liar-hoards-the-timeout`, `upgrade-under-faults` and `a-night-until-balanced` missed their time later, and were not played again.
Three scenes that failed at 640f95c pass: `an-export-that-has-not-changed` and `an-interrupted-addition` in the first playing, and `what-only-the-old-folder-knew` in the second.
Known issues are marked in the first of the two columns. The page was not checked, and the reviews' reports on 640f95c were not repeated.

**At c01a30e** an eighth check played all 80 scenes once, unchanged, with seed 7412 again and a release build.
Each timed scene had four cores, and the others one and a half each, so that ten cores took 21 minutes. A build shared them for about the first minute.
There were 105 runs, 2,260 commands of firms, 452 rounds of load and 623 faults. No book was lost, and no limit of time was missed. **78 scenes passed.**
`notice-after-a-refresh` and `two-numbers-and-two-wrong-answers` show known issues. All else that failed at 8dbce6d passes, which takes back no failure there.

The five nights of `nights-of-trade` took 34, 54, 54, 88 and 53 s of the 240 allowed. In the rush all 11,604 books were saved, 99% within 3.3 s. The 8,711 from before the cutoff were in its run, by their receipts, and none of the 2,816 that began after it.
The run under faults took 481 s of 600. [Its logs show slower cores at 8dbce6d, and no slower code](../bugs/a-night-under-faults-misses-its-limit.md).
The 87 bytes in `two-economies-look-alike` were [a question that is repeated while one server is slow](../bugs/twins-sent-different-amounts.md), whatever the firm's invoices. The page was not checked.

**At 0471bbe3** a ninth check played all 80 scenes once, unchanged, with seed 9517 and a release build. **Later commits are not in the tables.**
It had 22 of a machine's 32 cores, while other work had the rest. Each timed scene had four, and the others one and a half each.
There were 103 runs, 2,205 commands of firms, 444 rounds of load and 543 faults. No book was lost, and no limit of time was missed. **77 scenes passed, and three failed:**

- `notice-after-a-refresh` and `two-numbers-and-two-wrong-answers` show known issues.
- `a-python-loop-that-ends-at-a-setoff` shows a new one. After two loops had ended at a setoff, the loop that went past it was told of it twice. None was lost, and [the guide](../../docs/python.md) says to book each run only once.
  By the code, `watch` gives out a setoff before it notes that, and Python stops it when the loop ends, which can fall in between. **We have not shown that this was the cause, and the failure is open.** The scene was not played again.

The reviews' reports were not repeated, and the column marks what the README's known issues list.

The five nights of `nights-of-trade` took 33, 26, 38, 50 and 71 s of the 240 allowed, and the run under faults 412 s of 600. In the rush all 11,609 books were saved, 99% within 2.1 s.
The 8,762 from before the cutoff were in its run, by their receipts, and none of the 2,806 that began after it. The page was not checked.

Not played: floods of the firms' and the peers' ports, colluding firms, hostile books other than by padding or a false escrow, and a run of anything near full size.
Power cuts lose only unsynced names among the books' files, or one page of a write. Privacy is checked only by searches for seeds and plain text, and by comparing sizes. Where a known issue breaks a row in a way that no scene plays, the row says so.

## The specification, in its own strength

| | Promise | Source | At 07b5525 | At 5314d9f | At 4a06697, with the new solver | At f46d4e0f | At 15c3f5e | At 66e42cc | At 640f95c | At 8dbce6d | At 8dbce6d, second playing | At c01a30e | At 0471bbe3 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| P1 | An invoice counts as saved only once its firm holds receipts from at least 5 of the 7 servers. | specification, promise 1 | kept: histories, by the servers that each saved book's receipts name, and `verify` | kept (229) | kept (229) | kept (270) | kept (381) | kept (426) | kept (450) | kept (326) | kept (166) | kept (476) | kept (519) |
| P2 | A saved invoice survives any 2 servers losing their disks. | specification, promise 1 | **BROKEN**: an older folder undoes a saved book. Otherwise kept: histories, with 173 disks that were lost or rolled back | kept (4,379). Not against three faults | kept (4,287). Not against three faults | kept (4,435). Not against three faults | kept (928). Not against three faults | **BROKEN** in `books-race-crashes-of-all-seven`, `books-race-the-close`. As for P20. The scenes tell a run's book by its setoffs, which lack just the rows that were held back | kept (1,044). Not against three faults | kept (373) | kept (363) | kept (1,085). Not against three faults | kept (1,238). Not against three faults |
| P3 | An invoice enters a run only if both the debtor and the creditor confirmed it. Otherwise it is excluded whole. | specification, promise 2 | kept: histories, with omitted and disputed invoices | kept (378) | kept (437) | kept (461) | kept (2,257) | kept (2,277) | kept (2,169) | kept (2,228) | kept (227) | kept (2,178) | kept (1,987) |
| P4 | Both confirmations must have come before the cutoff. | specification, promise 2 | **BROKEN**: a book that is completed after the cutoff gets into the run | kept (2). **BROKEN** still, as a known issue says: for a few blocks after the cutoff | kept (2). **BROKEN** still, as a known issue says: for a few blocks after the cutoff | kept (2,847) | kept (3,737). **BROKEN** by a review's report: a late `reschedule` back-dates a run | kept (2,974) | kept (3,689) | kept (2,209) | not checked | kept (3,044) | kept (3,110) |
| P5 | No setoff exceeds its invoice, in one run or over all runs. | specification, promise 3 | **BROKEN**: `watch` guesses what is booked, and a corrected e-invoice is set off again. Kept within each single run | kept (3,603). **BROKEN** still, as known issues say: by a debt that is billed anew, and by two wrong answers | kept (3,213). **BROKEN** still, as known issues say: by a debt that is billed anew, and by two wrong answers | kept (3,792). **BROKEN** still, as known issues say: by a debt that is billed anew, a credit note that is passed over, a thief's word, and two wrong answers | kept (9,560). **BROKEN** still, as a known issue says: by a debt that is billed anew, and by two wrong answers. **BROKEN** by a review's report: a credit note without a VAT id, and two more ways to bill anew | kept (9,013). **BROKEN** still, as known issues say: by a debt that is billed anew, by two wrong answers, and by confirmations that cover too much | **BROKEN** in `two-numbers-and-two-wrong-answers`. Those are known issues, and so are confirmations that cover too much. **BROKEN** by a review's report: a paid row, a changed date, a merged debt, and a credit note in an outage | kept (5,854). **BROKEN** still, as known issues say: two numbers, two wrong answers, a merged debt that a payment hides, and debts that are billed anew | **BROKEN** in `two-numbers-and-two-wrong-answers` | **BROKEN** in `two-numbers-and-two-wrong-answers`. Those are known issues, and so are a merged debt that a payment hides, a credit note under another VAT id, and debts that are billed anew | **BROKEN** in `two-numbers-and-two-wrong-answers`. Those are known issues, and so are a merged debt that a payment hides, a correction with a mistyped number, a setoff that a new folder cannot learn of, and debts that are billed anew |
| P6 | Each firm's net position is unchanged by every published run. | specification, promise 3 | **BROKEN**: after `recover`, a one-sided sum is called whole. Kept in every certified statement | kept (345) | kept (338) | kept (399) | kept (502) | kept (491) | kept (559) | kept (209) | kept (293) | kept (558) | kept (548) |
| P7 | Each run id has exactly one result. | specification, promise 3 | kept: histories, from two folders of each firm, and from each server alone | kept (343) | kept (336) | kept (397) | kept (498) | kept (487) | kept (555) | kept (207) | kept (291) | kept (554) | kept (544) |
| P8 | Either every firm can fetch a run's result or none can. | specification, promise 4 | **BROKEN**, as the documents admit: two liars can show a result early (not repeated). Kept in histories | kept (7). **BROKEN** still, as a known issue says: two liars can open a result early | kept (8). **BROKEN** still, as a known issue says: two liars can open a result early | kept (11). **BROKEN** still, as a known issue says: two liars can open a result early | kept (13). **BROKEN** still, as a known issue says: two liars can open a result early | kept (13). **BROKEN** still, as a known issue says: two liars can open a result early | kept (15). **BROKEN** still, as a known issue says: two liars can open a result early | kept (4). **BROKEN** still, as a known issue says: two liars can open a result early | kept (8) | kept (15). **BROKEN** still, as a known issue says: two liars can open a result early | kept (15). **BROKEN** still, as a known issue says: two liars can open a result early |
| P9 | While fewer than 5 servers are reachable, the run pauses and never publishes partially. | specification, promise 4 | kept: histories, in 148 outages | kept (3) | kept (3) | kept (3) | kept (3) | kept (3) | kept (4) | **BROKEN** in `outages-of-three-and-of-seven` | kept (3) | kept (4) | kept (4) |
| P10 | A firm receives only its own invoices' setoff amounts. | specification, promise 5 | **BROKEN**, as the documents admit: reasons and the list of members. No statement in a history showed another firm's invoice | kept (1). **BROKEN** still, as a known issue says: the list of members, and reasons | kept (1). **BROKEN** still, as a known issue says: the list of members, and reasons | kept (1). **BROKEN** still, as a known issue says: the list of members, and reasons | kept (3,954). **BROKEN** still, as a known issue says: the list of members, reasons, and the scale of debts | kept (3,674). **BROKEN** still, as a known issue says: the list of members, reasons, and the scale of debts | kept (4,021). **BROKEN** still, as a known issue says: the list of members, reasons, and the scale of debts | kept (1,861). **BROKEN** still, as a known issue says: the list of members, reasons, and the scale of debts | kept (1,682) | kept (3,744). **BROKEN** still, as a known issue says: the list of members, reasons, and the scale of debts | kept (3,809). **BROKEN** still, as a known issue says: the list of members, reasons, and the scale of debts |
| P11 | Transcripts seen by any 2 servers are unchanged when other firms' inputs change. | specification, promise 5 | **BROKEN**, as the documents admit: the padded sizes, and the modes that stop early (not repeated) | **BROKEN**, as a known issue says: the padded sizes. Not played | **BROKEN**, as a known issue says: the padded sizes. Not played | **BROKEN**, as a known issue says: the padded sizes. Not played | **BROKEN**, as a known issue says: the padded sizes of larger books. Not played | **BROKEN**, as a known issue says: the padded sizes of larger books. Not played | **BROKEN** in `an-export-that-has-not-changed`. One server sees whether a firm's invoices have changed between two sendings. The padded sizes of larger books are a known issue | kept (1). **BROKEN** still, as known issues say: the padded sizes of larger books, and whether a list has changed, from a run's 26th sending on or in a retry | **BROKEN** in `two-economies-look-alike` | kept (12). **BROKEN** still, as known issues say: the padded sizes of larger books, and whether a list has changed, from a run's 26th sending on or in a retry | kept (12). **BROKEN** still, as known issues say: the padded sizes of larger books, and whether a list has changed, from a run's 26th sending on or in a retry |
| P12 | No firm or operator sees anyone else's invoices. | specification, first paragraph | not checked | kept (503). That is only a search of the disks for one invoice in the clear | kept (511). That is only a search of the disks for one invoice in the clear | kept (468). That is only a search of the disks for one invoice in the clear | kept (496). That is only a search of the disks for one invoice in the clear | kept (489). That is only a search of the disks for one invoice in the clear | **BROKEN** in `an-export-that-has-not-changed`. A supplier and one server can test a guess of another firm's invoice. No server's memory or disk had one in the clear | kept (27). **BROKEN** still, as a known issue says: a supplier who causes 25 sendings can test guesses with one server | kept (491) | kept (508). No server's memory or disk had an invoice in the clear. **BROKEN** still, as a known issue says: a supplier who causes 25 sendings can test guesses with one server | kept (527). No server's memory or disk had an invoice in the clear. **BROKEN** still, as a known issue says: a supplier who causes 25 sendings can test guesses with one server |
| P13 | A run finds the largest set of partial setoffs that leaves every net position unchanged. | specification, first paragraph | **BROKEN**, as the documents admit: 99.93% of a plane of 1,500 firms. Histories lost one cent in all. Colluders, and some honest shapes, lose nearly everything | **BROKEN** in `honest-shapes`. That is a known issue | kept (3). **BROKEN** still, as known issues say: other long and giant circles, and planes | kept (3). **BROKEN** still, as known issues say: other long and giant circles, and planes | kept (24). **BROKEN** still, as known issues say: long and giant circles, colluders, and planes | kept (24). **BROKEN** still, as known issues say: long and giant circles, colluders, and planes | kept (24). **BROKEN** still, as known issues say: long and giant circles, colluders, and planes | kept (12). **BROKEN** still, as known issues say: long and giant circles, colluders, and planes | kept (8) | kept (24). **BROKEN** still, as known issues say: long and giant circles, colluders, and planes | kept (24). **BROKEN** still, as known issues say: long and giant circles, colluders, and planes |
| P14 | There is one full run each night, and a larger one at month end. | specification, first paragraph | kept: histories, by the clock, over a month end | kept (2) | kept (2) | kept (3) | kept (4). **BROKEN** by a review's report: as for P31 | kept (4) | kept (16) | **BROKEN** in `last-days-over-summer-time-and-a-month-end`, `outage-over-three-cutoffs` | kept (13) | kept (16) | kept (16) |
| P15 | It serves 400,000 firms and 12 million invoices, in a run of about 40 minutes. | specification | **BROKEN**, as the documents admit for lying servers and month ends (not repeated) | **BROKEN**, as a known issue says, by calculation. Not played | **BROKEN**, as a known issue says, by calculation. Not played | **BROKEN**, as a known issue says, by calculation. Not played | **BROKEN**, as a known issue says, by calculation. Not played | **BROKEN**, as a known issue says, by calculation. Not played | **BROKEN**, as a known issue says, by calculation. Not played | **BROKEN**, as a known issue says, by calculation. Not played | not checked | **BROKEN**, as a known issue says, by calculation. Not played | **BROKEN**, as a known issue says, by calculation. Not played |
| P16 | Any 2 servers may crash, lie or collude without learning or corrupting anything. | specification, second paragraph | kept as far as results go: three histories with one or two liars. What they learn was not checked | kept (13). What liars learn was not checked | kept (14). What liars learn was not checked | kept (22). What liars learn was not checked | kept (32). What liars learn was not checked | kept (36). What liars learn was not checked | **BROKEN** in `an-export-that-has-not-changed`. As for P11. No result was corrupted | **BROKEN** in `two-liars-forge-answers-and-receipts`, `two-liars-tell-a-firm-the-same-story`. **BROKEN** still, as known issues say: as for P11 | kept (8) | kept (56). No result was corrupted. **BROKEN** still, as known issues say: as for P11 | kept (52). No result was corrupted. **BROKEN** still, as known issues say: as for P11 |
| P17 | A server that pauses for 2 seconds does not stall every round of the run. | specification, failures at scale | not checked for time. Runs finished with servers paused again and again | **BROKEN** in `a-run-under-faults-equals-its-rehearsal`, by its limit of time alone: see above. Other runs finished with servers paused | kept (2). Not for the time of a round | kept (3). One run had a member paused for 2 s in every 2.5 | kept (3). One run had a member paused for 2 s in every 2.5 | kept (3). One run had a member paused for 2 s in every 2.5 | kept (3). One run had a member paused for 2 s in every 2.5 | **BROKEN** in `a-run-under-faults-equals-its-rehearsal` | not checked | kept (3). One run had a member paused for 2 s in every 2.5 | kept (3). One run had a member paused for 2 s in every 2.5 |
| P18 | A server may die halfway. Rebuilding its shares neither restarts the run nor leaks anything. | specification, failures at scale | kept: `demo` with one killed and one wiped at 40% redid one interval. Leaks were not checked | **BROKEN** in `a-run-under-faults-equals-its-rehearsal`, by its limit of time alone: see above. That run never began again. Leaks were not checked | kept (2). Leaks were not checked | kept (5). Leaks were not checked | kept (5). Leaks were not checked | kept (5). Leaks were not checked | kept (27). No rebuilt server had a seed that it must lack | **BROKEN** in `a-run-under-faults-equals-its-rehearsal` | not checked | kept (26). No rebuilt server had a seed that it must lack | kept (26). No rebuilt server had a seed that it must lack |
| P19 | 30,000 firms can submit within the minute before the cutoff, and those that never confirm hold nothing up. | specification, failures at scale | kept, but for the minute: 30,000 of 30,000 were saved with two servers down, in 78 s on seven busy cores | kept (1). Only 200 firms, and not for time | kept (1). Only 200 firms, and not for time | kept (4). Only at 8,707 firms in the minute, on four cores: see above | kept (4). Only at 10,824 firms in the minute, on five cores | kept (4). Only at 8,759 firms in the minute, on four cores | kept (4). Only at 10,890 firms in the minute, on five cores | kept (4). Only at 6,522 firms in the minute, on three cores | not checked | kept (4). Only at 8,711 firms in the minute, on four cores | kept (4). Only at 8,762 firms in the minute, on four cores |

## Saving a book

| | Promise | Source | At 07b5525 | At 5314d9f | At 4a06697, with the new solver | At f46d4e0f | At 15c3f5e | At 66e42cc | At 640f95c | At 8dbce6d | At 8dbce6d, second playing | At c01a30e | At 0471bbe3 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| P20 | After a failed, killed or cut-off `send`, sending again does no harm, and the book that was saved last is the one that counts. | client-library.md; bookkeeper.md, Each day | kept: histories, with 675 sendings that were killed, cut off or refused | kept (1) | kept (1) | kept (4) | kept (369). **BROKEN** by a review's report: repeating a failed `send --as-stated` confirms a new number | **BROKEN** in `books-race-crashes-of-all-seven`, `books-race-the-close`. After a killed `send`, later new invoices are held back while runs are being cleared | kept (447). **BROKEN** by a review's report: a failed sending can hide a credit note or a newer book | kept (227) | kept (2) | kept (592) | kept (744) |
| P21 | Until a send succeeds, `status` says that the changes are not saved. | client-library.md | **BROKEN**: an older folder or a second computer shows a replaced book as saved | kept (2) | kept (2) | kept (2) | kept (2). **BROKEN** by a review's report: after a `send` that reached no server | kept (2). **BROKEN** still, as a known issue says: after an interrupted `send --add` | **BROKEN** in `an-interrupted-addition`. That is a known issue | kept (4) | kept (2) | kept (4) | kept (4). **BROKEN** still, as a known issue says: `watch` can make good a failed sending with an earlier export |
| P22 | A run takes each firm's newest book from before its cutoff, for the run that the receipts name. A book sent during a run is for the next. | service.md, Saving a book | kept: histories, line by line | kept (4,451) | kept (4,359) | kept (4,527) | kept (1,002) | **BROKEN** in `books-race-crashes-of-all-seven`, `books-race-the-close`. As for P20. The scenes tell a run's book by its setoffs, which lack just the rows that were held back | kept (1,120) | kept (392) | kept (394) | kept (1,147) | kept (1,307) |
| P23 | A book stands for `book_expiry_runs` runs, not counting abandoned ones, and no longer. | service.md; found-a-cooperative.md | **BROKEN**: a firm is not told that its book has expired. Kept in the runs: histories, with expiry 1 to 6 | kept (2) | kept (2) | kept (2) | kept (13). **BROKEN** by a review's report: a book is set off in a run in which its firm was told that it takes no part | kept (17) | kept (11). **BROKEN** by a review's report: a raised expiry and an abandonment revive a book | kept (7) | kept (9) | kept (18) | kept (13) |
| P24 | A book is saved whenever five servers are up and four of their clocks are right. | cutoffs.md | **BROKEN**: a clock that is set back stops repairs, two liars get every honest leader banned, and distant servers never reconnect | kept (648) | kept (480) | kept (541). A known issue says that two lying leaders slow saves to seconds | kept (564). A known issue says that two lying leaders slow saves to seconds. **BROKEN** by a review's report: as for P63 | kept (642). A known issue says that two lying leaders slow saves to seconds | kept (706). A known issue says that two lying leaders slow saves to seconds. **BROKEN** by a review's report: many firms behind one client, after an outage | kept (823). A known issue says that two lying leaders slow saves to seconds | kept (384) | kept (518). A known issue says that two lying leaders slow saves to seconds | kept (513). Known issues say that two lying leaders slow saves to seconds, and that a sending can time out behind many small books or on suddenly slow disks |
| P25 | An honest book within its quota is taken: hostile firms cannot shut it out. | resources/README.md; service.md, Limits; SECURITY.md | **BROKEN**: hostile padding shuts out honest books, even once expired | kept (3). **BROKEN** still, as a known issue says: behind two unpublished runs | kept (3). **BROKEN** still, as a known issue says: behind two unpublished runs | kept (3). **BROKEN** still, as a known issue says: behind two unpublished runs | kept (3). **BROKEN** still, as known issues say: behind two unpublished runs, and above a firm's share | kept (3). **BROKEN** still, as known issues say: behind two unpublished runs, and above a firm's share | kept (3). **BROKEN** still, as known issues say: behind two unpublished runs, and above a firm's share | kept (3). **BROKEN** still, as known issues say: behind two unpublished runs, and above a firm's share | not checked | kept (3). **BROKEN** still, as known issues say: behind two unpublished runs, and above a firm's share | kept (3). **BROKEN** still, as known issues say: behind two unpublished runs, and above a firm's share |
| P26 | Nothing is signed for before it is synced. A full disk stops the server and gives no receipt. | replace-a-dead-disk.md | kept for full disks: the second check. Syncs were not checked | not checked | not checked | kept (4). For stalled syncs of books and of votes, and a full disk | kept (4). For stalled syncs of books and of votes, and a full disk | kept (4). For stalled syncs of books and of votes, and a full disk | kept (4). For stalled syncs of books and of votes, and a full disk | kept (4) | not checked | kept (4). For stalled syncs of books and of votes, and a full disk | kept (4). For stalled syncs of books and of votes, and a full disk |
| P27 | Saved books and published results survive a crash or power cut of all seven, and any five come back without the other two. | service.md, Starting | **BROKEN**: a torn write, or a power cut after a flush, drops the store of books. Kept for `kill -9` of all seven, 40 times | kept (8) | kept (8) | kept (8) | kept (303). **BROKEN** by a review's report: a passing read error at all seven erases a result | **BROKEN** in `books-race-crashes-of-all-seven`, `books-race-the-close`. As for P20. The scenes tell a run's book by its setoffs, which lack just the rows that were held back | kept (364) | kept (195) | kept (1) | kept (478) | kept (591) |
| P28 | An invoice that a book lists twice is left out. Spellings of one number or id match. | clearing.md; bookkeeper.md | kept for two spellings of each number: histories. Duplicates were not checked | kept (1). Duplicates were not checked | kept (1). Duplicates were not checked | kept (1). Duplicates were not checked | kept (3). Also for duplicates | kept (3). Also for duplicates | kept (3). Also for duplicates | kept (2) | kept (1) | kept (3). Also for duplicates | kept (3). Also for duplicates |

## Cutoffs and clocks

| | Promise | Source | At 07b5525 | At 5314d9f | At 4a06697, with the new solver | At f46d4e0f | At 15c3f5e | At 66e42cc | At 640f95c | At 8dbce6d | At 8dbce6d, second playing | At c01a30e | At 0471bbe3 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| P29 | A book sent after a cutoff is not in that run, however late the run closes, with up to three servers wrong. | cutoffs.md | **BROKEN**: a book that is completed after the cutoff gets into the run | kept (3). **BROKEN** still, as a known issue says: for a few blocks after the cutoff | kept (3). **BROKEN** still, as a known issue says: for a few blocks after the cutoff | kept (2,848) | kept (3,717). **BROKEN** by a review's report: as for P4 | kept (2,954) | kept (3,669) | kept (2,189) | kept (1) | kept (3,024) | kept (3,090) |
| P30 | A book saved before a cutoff is in that run. | cutoffs.md | **BROKEN**: a book in time misses its run, after four clocks were briefly fast | kept (2) | kept (2) | kept (8,709) | kept (10,975) | **BROKEN** in `books-race-crashes-of-all-seven`, `books-race-the-close`. As for P20. The scenes tell a run's book by its setoffs, which lack just the rows that were held back | kept (11,079). **BROKEN** by a review's report: a rescheduled run ignores a book that was saved during its late close | kept (6,604) | kept (2) | kept (8,962) | kept (9,044) |
| P31 | No run closes early and no cutoff is skipped, with up to four wrong clocks. | cutoffs.md | kept: histories, with up to four wrong clocks | kept (1) | kept (1) | kept (1) | kept (1). **BROKEN** by a review's report: a cutoff is skipped after cutoffs are amended away and back | kept (1) | kept (7) | kept (1) | kept (7) | kept (7) | kept (7) |
| P32 | A run's date is right, is signed, and is the same for every reader. | cutoffs.md; bookkeeper.md | kept: histories, in every statement and notice | kept (1,462) | kept (1,373) | kept (1,567) | kept (5,121). **BROKEN** by a review's report: as for P4 | kept (5,004) | kept (5,214). **BROKEN** by a review's report: the manager's page dates runs in UTC, and a notice by the verifier's zone | kept (3,177) | kept (1,740) | kept (5,444) | kept (5,371) |
| P33 | Cutoffs that pass while the cooperative is down make one run, and a book sent after the outage is in none of them. | cutoffs.md | kept: the second check | kept (4) | kept (4) | kept (4) | kept (4) | kept (4) | kept (4) | **BROKEN** in `outage-over-three-cutoffs` | kept (4) | kept (4) | kept (4) |
| P34 | Five operators can close a run early or give it another cutoff. Such a request works once. | cutoffs.md; found-a-cooperative.md | kept for early closes: histories. Rescheduling was not checked | kept (55). Rescheduling was not checked | kept (55). Rescheduling was not checked | kept (73) | kept (88) | kept (90) | kept (111) | kept (79) | kept (63) | kept (113) | kept (111) |

## Results

| | Promise | Source | At 07b5525 | At 5314d9f | At 4a06697, with the new solver | At f46d4e0f | At 15c3f5e | At 66e42cc | At 640f95c | At 8dbce6d | At 8dbce6d, second playing | At c01a30e | At 0471bbe3 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| P35 | On ordinary economies a run is within 1e-4 of the optimum. A run that `until-optimal` certifies is exact. | README.md, promise 3; clearing.md | **BROKEN**: a run of books with one receivable slot is certified wrongly, and deep supply chains lose 5.7e-4. Otherwise kept: histories, against OR-Tools, up to 3,000 firms | **BROKEN**, as a known issue says: deep supply chains. Not played | not checked. Known issues name economies that lose more, such as planes | kept (7). Only up to 300 firms. **BROKEN** still, as a known issue says: planes | kept (31). Only up to 300 firms. **BROKEN** still, as a known issue says: planes | kept (31). Only up to 300 firms. **BROKEN** still, as a known issue says: planes | kept (31). Only up to 300 firms. **BROKEN** still, as a known issue says: planes | kept (17). **BROKEN** still, as a known issue says: planes | kept (9) | kept (31). Only up to 300 firms. **BROKEN** still, as a known issue says: planes | kept (31). Only up to 300 firms. **BROKEN** still, as a known issue says: planes |
| P36 | No two firms are left owing each other, and the total is at least that of netting between pairs. | clearing.md, Pairs and rings | **BROKEN**: if every book has one receivable slot. Otherwise kept: histories, for every pair | kept (158) | kept (106) | kept (120) | kept (214). **BROKEN** by a review's report: a thin economy clears less than netting between pairs | kept (224) | kept (204) | kept (70) | kept (82) | kept (176) | kept (188) |
| P37 | Debtor and creditor are shown the same setoff and the same date. | notices.md; bookkeeper.md | kept: histories, for every invoice | kept (1,084) | kept (936) | kept (1,106) | kept (2,410) | kept (2,284) | kept (2,510) | kept (786) | kept (1,198) | kept (2,732) | kept (2,860) |
| P38 | Between two firms, the invoice that is longest overdue is set off first. | bookkeeper.md | **BROKEN**: beyond 64 invoices of a pair. Kept up to 64: histories | kept (2). **BROKEN** still, as a known issue says: once the setoffs reach beyond 63 invoices of a pair | kept (2). **BROKEN** still, as a known issue says: once the setoffs reach beyond 63 invoices of a pair | kept (2). **BROKEN** still, as a known issue says: once the setoffs reach beyond 63 invoices of a pair | kept (202). Also for 200 invoices of a pair | kept (202). Also for 200 invoices of a pair | kept (202). Also for 200 invoices of a pair | not checked | kept (202) | kept (202). Also for 200 invoices of a pair | kept (202). Also for 200 invoices of a pair |
| P39 | Faults cost time, never the answer: the published seed repeats the run in the clear. | runs.md; trying-it.md | kept: one `demo` under faults equalled its rehearsal | not checked, since that run was not published in time. Kept once at 8e68ea9 | kept (1) | kept (3) | kept (3) | kept (3) | kept (3) | kept (1) | not checked | kept (3) | kept (3) |
| P40 | The auditor, and nobody else, gets each run's true total and a true upper bound, from any three honest servers. | runs.md; upper-bound.md | kept as to total and bound: histories, in every run. Who else may ask was not checked | not checked, since that run was not published in time. Kept once at 8e68ea9 | kept (2) | kept (3) | kept (4) | kept (4) | kept (9) | kept (4) | kept (1) | kept (9) | kept (9) |
| P41 | A reason is true, and takes the charter's and the other firm's consent. | threat-model.md; bookkeeper.md | kept: histories, in 21,624 lines | kept (1) | kept (1) | kept (1) | kept (1) | kept (1) | kept (26) | kept (1) | kept (25) | kept (26) | kept (26) |

## Statements and a firm's accounts

| | Promise | Source | At 07b5525 | At 5314d9f | At 4a06697, with the new solver | At f46d4e0f | At 15c3f5e | At 66e42cc | At 640f95c | At 8dbce6d | At 8dbce6d, second playing | At c01a30e | At 0471bbe3 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| P42 | Any one honest server gives a firm its statement, for as long as the charter says. | runs.md, step 5; client-library.md | kept: histories, each server alone at the end | kept (7) | kept (7) | kept (13) | kept (247). **BROKEN** by a review's report: as for P27 | kept (248) | kept (273). Also from each server alone. **BROKEN** by a review's report: Python's `statements` needs five servers | kept (100) | kept (150) | kept (273). Also from each server alone | kept (270). Also from each server alone |
| P43 | What remains is carried forward, and no cent is set off twice, even if a firm never fetches and resends stale books. | client-library.md | **BROKEN**: `watch` guesses what is booked, and a corrected e-invoice is set off again. Kept in histories | kept (221). **BROKEN** still, as known issues say: by a debt that is billed anew, and by two wrong answers | kept (163). **BROKEN** still, as known issues say: by a debt that is billed anew, and by two wrong answers | kept (202). **BROKEN** still, as for P5 | kept (472). **BROKEN** still, as for P5 | kept (426). **BROKEN** still, as for P5 | **BROKEN** in `two-numbers-and-two-wrong-answers`. As for P5 | kept (213). **BROKEN** still, as known issues say: as for P5 | **BROKEN** in `two-numbers-and-two-wrong-answers` | **BROKEN** in `two-numbers-and-two-wrong-answers`. As for P5 | **BROKEN** in `two-numbers-and-two-wrong-answers`. As for P5 |
| P44 | However long a firm stays away, it is shown every setoff. Booking each run that `status` lists, once, books each setoff once. | bookkeeper.md; client-library.md | **BROKEN**: with a gap in its statements a firm books a setoff twice or is never told of it, and after `recover` a sum is one-sided. Kept in histories for firms that kept their folders | kept (10) | kept in the histories, and in `watch-with-a-gap-in-the-statements` once that was mended. It failed before: see above | kept (12) | kept (246) | kept (247) | kept (265) | kept (101) | kept (139) | kept (265) | kept (262) |
| P45 | A statement's open amounts and remainders are true, or the firm was asked first. | promises.md, Long histories | **BROKEN**: `watch` guesses what is booked. Kept in histories | kept (1,131) | kept (1,036) | kept (1,244) | kept (2,808). **BROKEN** by a review's report: equal instalments count once, and a number that is used again takes the old setoff | kept (2,610) | **BROKEN** in `two-numbers-and-two-wrong-answers`. As for P5 | kept (1,134). **BROKEN** still, as known issues say: as for P5 | **BROKEN** in `two-numbers-and-two-wrong-answers` | **BROKEN** in `two-numbers-and-two-wrong-answers`. As for P5 | **BROKEN** in `two-numbers-and-two-wrong-answers`. As for P5 |
| P46 | An honest firm that follows the guide is never blocked: a doubted invoice is held back and the rest is saved. | bookkeeper.md; promises.md | kept: histories, unless the run is full: see P25 | kept (89) | kept (89) | kept (105) | kept (497). **BROKEN** by a review's report: a refused `--booked-through` blocks `watch`, and e-invoices are held back again and again | **BROKEN** in `books-race-crashes-of-all-seven`, `books-race-the-close`. As for P20. The rest was saved | kept (784) | kept (211) | kept (157) | kept (524) | kept (750) |
| P47 | An invoice takes part up to its last day (days that the book stands, drop-out days, pay day), and in no later run. | bookkeeper.md, So that nothing is paid twice | kept: histories, with 2,318 invoices past their last day | kept (1) | kept (1) | kept (1). **BROKEN** still, as a known issue says: a bad file can cost an invoice its pay day | kept (2). **BROKEN** by a review's report: pay days and drop-out days can be lost | kept (2). **BROKEN** still, as known issues say: a pay day that only another folder has seen, or that a thief has dropped | **BROKEN** in `what-only-the-old-folder-knew`. That is a known issue, and so is a pay day that a thief has dropped. **BROKEN** by a review's report: chosen columns, the page and an old export lose last days | not checked. **BROKEN** still, as known issues say: after a theft, or a book without room for its pay days | kept (28) | kept (28). **BROKEN** still, as known issues say: after a theft, or a book without room for its pay days | kept (28). **BROKEN** still, as known issues say: after a theft, a book without room for its pay days or an unreadable backup, and when `watch` revives expired invoices |
| P48 | Once either firm has saved a book without a paid invoice, that invoice is not set off. | bookkeeper.md | **BROKEN**: by an older folder, by a book that hostile ones shut out, and by one that misses its run | kept (5) | kept (5) | kept (5). **BROKEN** still, as a known issue says: a whole export from an older folder is only warned of | kept (6). **BROKEN** by a review's report: a credited e-invoice comes back, and the page sends a deleted file | kept (6). **BROKEN** still, as a known issue says: a recovered folder sends a credited e-invoice again | **BROKEN** in `what-only-the-old-folder-knew`. That is a known issue. **BROKEN** by a review's report: `send --add`, `watch`, chosen columns and the page keep or bring back a paid invoice | kept (1). **BROKEN** still, as a known issue says: after a theft, or a book without room for its withdrawals and credit notes | kept (6) | kept (7). **BROKEN** still, as known issues say: after a theft, or a book without room for its withdrawals and credit notes, and when `watch` revives an expired list | kept (7). **BROKEN** still, as known issues say: by a row under another id, a file that was away, and a backup that lacks its withdrawals and credit notes |
| P49 | `watch` sends whenever the files are written anew. | firm-commands.md | **BROKEN**: a supplier's PDF hangs it. Otherwise kept: histories, both running and with `--once`, also when killed | kept (9) | kept (9) | kept (9) | kept (9). **BROKEN** by a review's report: as for P46 | kept (9) | kept (9) | kept (5) | kept (4) | kept (9) | kept (12). A known issue says that it leaves out some new invoices after a backup without room for its withdrawals |
| P50 | `watch` tells of each setoff and each problem, and loses none if it is killed. | firm-commands.md | **BROKEN**: it never tells of a run that it fetches after a later one. Kept in histories | kept (10) | kept in the histories, and in `watch-with-a-gap-in-the-statements` once that was mended. It failed before: see above | kept (12). **BROKEN** still, as a known issue says: an abandoned run that a later one follows | kept (13). **BROKEN** by a review's report: `watch` can lose a warning, and in Python a setoff | kept (13) | kept (14). **BROKEN** by a review's report: no event tells of a withdrawn invoice that is left out | kept (9) | kept (3) | kept (14) | **BROKEN** in `a-python-loop-that-ends-at-a-setoff`. A setoff was told twice, and none was lost |
| P51 | With only its key, a firm gets back its book, its choices and the statements that are kept. | lost-or-stolen.md | **BROKEN**: after `recover`, a one-sided sum is called whole. Books and choices came back in all 293 recoveries | kept (12) | kept (12) | kept (21) | kept (21) | kept (20) | kept (19) | kept (5) | kept (19) | kept (21) | kept (18). **BROKEN** still, as known issues say: for choices that a thief hides, and a backup that is full or unreadable |
| P52 | `verify` passes on a folder that only Gridlock has written, and finds any altered file. | bookkeeper.md; client-library.md | **BROKEN**: `verify` passes a ruined attestation and another firm's receipts. The first half was kept: histories | kept (21) | kept (21) | kept (25) | **BROKEN** in `one-flipped-bit-in-a-firms-folder`. `verify` passes a book whose signature is altered | kept (232) | kept (235) | kept (16) | kept (215) | kept (235) | kept (235) |
| P53 | A firm can give a dated notice of a setoff, which anybody can verify, which is true, and which shows no other line. | notices.md; bookkeeper.md | **BROKEN**: there is no notice after a refresh, three keys forge one, and its giver can change a number's letters. All 255 notices that were given were true | **BROKEN** in `notice-after-a-refresh`. That is a known issue, and so is a number whose letters are changed | **BROKEN** in `notice-after-a-refresh`. That is a known issue, and so are a number whose letters are changed and a notice that loses a signer | **BROKEN** in `notice-after-a-refresh`. That is a known issue, and so are a number whose letters are changed and a notice that loses a signer | **BROKEN** in `notice-after-a-refresh`. That is a known issue, and so are two numbers with one tag and a notice that loses a signer | **BROKEN** in `notice-after-a-refresh`. That is a known issue, and so are two numbers with one tag and a notice that loses a signer | **BROKEN** in `notice-after-a-refresh`. That is a known issue, and so are two numbers with one tag and a notice that loses a signer. **BROKEN** by a review's report: as for P32 | not checked. **BROKEN** still, as known issues say: after a refresh, two numbers with one tag, and a notice that loses a signer | **BROKEN** in `notice-after-a-refresh` | **BROKEN** in `notice-after-a-refresh`. That is a known issue, and so are two numbers with one tag and a notice that loses a signer | **BROKEN** in `notice-after-a-refresh`. That is a known issue, and so are two numbers with one tag and a notice that loses a signer |
| P54 | The list of members is whole, whatever two servers say, and also while firms are being enrolled. | bookkeeper.md; promises.md | not checked | kept (1). Not against liars, nor during an enrolment | kept (1). Not against liars, nor during an enrolment | **BROKEN** in both scenes of `liars-to-firms`: an old list is taken for the present one while too few servers are in reach. Kept with three honest ones. Not during an enrolment | kept (161). Also against two liars, and during enrolments | kept (110). Also against two liars, and during enrolments | kept (197). Also against two liars, and during enrolments | kept (16) | kept (7) | kept (191). Also against two liars, and during enrolments | kept (100). Also against two liars, and during enrolments |
| P55 | Every firm's command takes `--json`, exits with 0 only on success, and fails with one of the listed codes. | firm-commands.md | kept: histories, for every command | kept (970) | kept (968) | kept (1,162) | kept (1,876) | kept (1,869) | kept (2,107) | kept (1,019) | kept (1,054) | kept (2,136) | kept (2,072) |
| P56 | The listed kinds of file are read rightly, and nothing that is doubtful is sent without asking. | what-it-reads.md | **BROKEN**: eight kinds of file are read wrongly without a word | kept (10) | kept (10). **BROKEN** still, as a known issue says: a currency or scale that is named only in words | kept (10). **BROKEN** still, as a known issue says: a currency or scale that is named only in words | kept (10). **BROKEN** still, as a known issue says: a currency or scale that is named only in words. **BROKEN** by a review's report: as for P5 and P45, and an answer about signs that reaches other layouts | kept (10). **BROKEN** still, as a known issue says: a currency or scale that is named only in words | kept (10). **BROKEN** still, as a known issue says: a currency or scale that is named only in words. **BROKEN** by a review's report: columns that were chosen for another file, and hidden rows | kept (10). **BROKEN** still, as a known issue says: a currency or scale that is named only in words | not checked | kept (10). **BROKEN** still, as a known issue says: a currency or scale that is named only in words | kept (10). **BROKEN** still, as a known issue says: a currency or scale that is named only in words |

## Enrolment, keys and suspension

| | Promise | Source | At 07b5525 | At 5314d9f | At 4a06697, with the new solver | At f46d4e0f | At 15c3f5e | At 66e42cc | At 640f95c | At 8dbce6d | At 8dbce6d, second playing | At c01a30e | At 0471bbe3 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| P57 | It takes three operators to enrol a firm. Submitting again is harmless, and a firm may join at any time. | enrol-a-firm.md | kept for joining at any time, and under faults: histories. Two signers were not tried | kept (1) | kept (1) | kept (1) | kept (2) | kept (2) | kept (4). Also against two signers | kept (3) | kept (1) | kept (4). Also against two signers | kept (4). Also against two signers |
| P58 | A replaced key stops working at once, and no old proposal brings it back. | enrol-a-firm.md | kept for sending: histories, 192 times. Old proposals were not tried | kept (1). Old proposals were not tried | kept (1). Old proposals were not tried | kept (1). Old proposals were not tried | kept (6). Also against an old proposal | kept (6). Also against an old proposal | kept (6). Also against an old proposal | kept (5) | kept (1) | kept (6). Also against an old proposal | kept (6). Also against an old proposal |
| P59 | After a key is replaced the last saved book stands, and the new key recovers books and statements, also after a refresh. | enrol-a-firm.md; refresh.md | **BROKEN**: a thief of the key locks the firm out, or falsifies its statement. Otherwise kept: histories, 192 times, across refreshes | kept (5). **BROKEN** still, as a known issue says: the statements of a thief's book with a false escrow | kept (5). **BROKEN** still, as known issues say: by what a thief has sent | kept (5). **BROKEN** still, as known issues say: by what a thief has sent | kept (5). **BROKEN** still, as known issues say: by what a thief has sent | kept (5). **BROKEN** still, as known issues say: by what a thief has sent | kept (5). **BROKEN** still, as known issues say: by what a thief has sent | not checked. **BROKEN** still, as known issues say: by what a thief has sent | kept (6) | kept (6). **BROKEN** still, as known issues say: by what a thief has sent | kept (6). **BROKEN** still, as known issues say: by what a thief has sent |
| P60 | A suspended firm has no setoffs from the open run on, and a closed run is not changed. It keeps its book and statements, and is told. | enrol-a-firm.md | kept: histories, in 162 statements. By the code, `send --json` and `watch` do not tell of it | kept (2) | kept (2) | kept (2) | kept (2) | kept (2) | kept (3) | kept (2) | kept (2) | kept (3) | kept (3) |
| P61 | Readmission holds from the open run on. A new key does not end a suspension. | enrol-a-firm.md | kept: histories, 68 times | kept (1) | kept (1) | kept (1) | kept (1) | kept (1) | kept (1) | not checked | kept (1) | kept (1) | kept (1) |

## Amending, replacing, refreshing and abandoning

| | Promise | Source | At 07b5525 | At 5314d9f | At 4a06697, with the new solver | At f46d4e0f | At 15c3f5e | At 66e42cc | At 640f95c | At 8dbce6d | At 8dbce6d, second playing | At c01a30e | At 0471bbe3 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| P62 | An amendment takes five operators, works once, holds from the open run, and leaves closed runs alone. | amend-the-charter.md; amendments.md | **BROKEN**: an amended expiry skips standing books, and a very long one hangs all seven. Otherwise kept in 109 amendments under faults | kept (2) | kept (2). A known issue says that a refused amendment can be submitted later | kept (3). A known issue says that a refused amendment can be submitted later | kept (3). **BROKEN** by a review's report: `amend` with an older file undoes later amendments | kept (3) | kept (7). Also against four signers. **BROKEN** by a review's report: as for P23, and the open run's cutoff and mode are shown wrongly | kept (5) | kept (1) | kept (7). Also against four signers | kept (7). Also against four signers |
| P63 | After an amendment, a move or a replacement, firms do nothing: their clients learn of it, and old receipts and statements verify. | amend-the-charter.md | kept: histories, also for firms that began with the founding charter | kept (4) | kept (4) | kept (4) | kept (4). **BROKEN** by a review's report: `amend` reports a move that it has not enacted | kept (4) | kept (4). **BROKEN** by a review's report: a notice after the zone is amended | **BROKEN** in `replacement-of-an-operator` | kept (4) | kept (4) | kept (4) |
| P64 | A server that was down, wiped or rolled back during an amendment learns of it from its peers. | amend-the-charter.md | kept: histories, also after several nights away | kept (1) | kept (1) | kept (1) | kept (1). **BROKEN** by a review's report: as for P75 | kept (1) | kept (1) | kept (1) | kept (1) | kept (1) | kept (1) |
| P65 | Five operators can give a seat to a new key. Saved books stand, the run goes on, and the newcomer comes to serve. | replace-an-operator.md | kept: histories, 18 times | kept (5). Not for a third seat within a year, as a known issue says | kept (5). Not for a third seat within a year, as a known issue says | kept (14). Not for a third seat within a year, as a known issue says | kept (14). Not for a third seat within a year, as a known issue says | kept (14). Not for a third seat within a year, as a known issue says | kept (14). Not for a third seat within a year, as a known issue says | **BROKEN** in `former-operators-and-old-proposals`, `replacement-of-an-operator` | kept (14) | kept (14). Not for a third seat within a year, as a known issue says | kept (14). Not for a third seat within a year, as a known issue says |
| P66 | A former operator's word no longer counts, and no three are replaced in a year. | amendments.md | **BROKEN**: two liars and a former operator forge a notice | not checked | not checked | kept (2). A former operator's signature on a close, and a third replacement. Not its notices | kept (2). A former operator's signature on a close, and a third replacement. Not its notices | kept (2). A former operator's signature on a close, and a third replacement. Not its notices | kept (2). A former operator's signature on a close, and a third replacement. Not its notices | kept (1) | kept (2) | kept (2). A former operator's signature on a close, and a third replacement. Not its notices | kept (2). A former operator's signature on a close, and a third replacement. Not its notices |
| P67 | A refresh comes on schedule, on request and after a replacement. Firms do nothing and lose nothing by it. | refresh.md | **BROKEN**: there is no notice after a refresh. Otherwise kept in histories, with 137 requests | **BROKEN** in `notice-after-a-refresh`. That is a known issue | **BROKEN** in `notice-after-a-refresh`. That is a known issue | **BROKEN** in `notice-after-a-refresh`. That is a known issue | **BROKEN** in `notice-after-a-refresh`. That is a known issue. **BROKEN** by a review's report: a request is confirmed and dropped | **BROKEN** in `notice-after-a-refresh`. That is a known issue | **BROKEN** in `notice-after-a-refresh`. That is a known issue | **BROKEN** in `old-seeds-after-a-refresh`, `stolen-key`, `thief-sends-a-false-escrow`. **BROKEN** still, as a known issue says: no notice after a refresh | **BROKEN** in `notice-after-a-refresh` | **BROKEN** in `notice-after-a-refresh`. That is a known issue | **BROKEN** in `notice-after-a-refresh`. That is a known issue |
| P68 | After a refresh the old seeds are erased, and two disks from before with two from after open nothing. | refresh.md | **BROKEN**: status says that all have erased the old seeds while one holds them | kept (2). **BROKEN** still, as a known issue says: for a book that is saved during a refresh | kept (2). **BROKEN** still, as a known issue says: for a book that is saved during a refresh | kept (2). **BROKEN** still, as a known issue says: for a book that is saved during a refresh | kept (2). **BROKEN** still, as a known issue says: for a book that is saved during a refresh | kept (2). **BROKEN** still, as a known issue says: for a book that is saved during a refresh | kept (3). **BROKEN** still, as a known issue says: for a book that is saved during a refresh | kept (1). **BROKEN** still, as a known issue says: for a book that is saved during a refresh | kept (2) | kept (3). **BROKEN** still, as a known issue says: for a book that is saved during a refresh | kept (3). **BROKEN** still, as a known issue says: for a book that is saved during a refresh |
| P69 | Five operators can abandon a run until its result is fixed. Nothing is set off, and the books stay for the next run. | found-a-cooperative.md, Later | **BROKEN**: one server can use a refused abandonment later. Otherwise kept: histories, 89 times | kept (2) | kept (3) | kept (3) | kept (3) | kept (3) | kept (3) | kept (1) | kept (3) | kept (3) | kept (3) |
| P70 | A firm that asks for the statement of an abandoned run is told so. | found-a-cooperative.md, Later | **BROKEN**: no command tells it | kept (1) | kept (1) | kept (1) | kept (2) | kept (2) | kept (2) | kept (1) | kept (2) | kept (2) | kept (2) |
| P71 | Runs that close while another is in progress wait their turn. | service.md | kept: histories, with backlogs | kept (3) | kept (3) | kept (3) | kept (4) | kept (4) | kept (4) | kept (1) | kept (3) | kept (4) | kept (4) |
| P72 | Servers are upgraded one by one while runs go on. | upgrade.md | **BROKEN**: a release with newer time zones forks the state | not checked | not checked | kept (13) | kept (13) | kept (13) | kept (13) | **BROKEN** in `upgrade-under-faults` | not checked | kept (13) | kept (13) |

## Failing servers

| | Promise | Source | At 07b5525 | At 5314d9f | At 4a06697, with the new solver | At f46d4e0f | At 15c3f5e | At 66e42cc | At 640f95c | At 8dbce6d | At 8dbce6d, second playing | At c01a30e | At 0471bbe3 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| P73 | A run finishes, by itself, once five honest servers can reach each other. | threat-model.md; a-paused-run.md | **BROKEN**: a clock that is set back stops repairs, distant servers never reconnect, and a liar hoards doubled timeouts. Kept in histories | **BROKEN** in `a-run-under-faults-equals-its-rehearsal` and `nights-of-trade`, by their limits of time alone: see above. The 56 other runs were published | **BROKEN** in `nights-of-trade`, by its limit of time alone: see above. That night was published later. Also broken by two liars and a server that keeps failing, as a known issue says | kept (127). **BROKEN** still, as a known issue says: by two liars and a server that keeps failing | kept (149). **BROKEN** still, as a known issue says: by two liars and a server that keeps failing | kept (153). **BROKEN** still, as a known issue says: by two liars and a server that keeps failing | kept (187). **BROKEN** still, as a known issue says: by two liars and a server that keeps failing | **BROKEN** in 34 scenes, by their limits of time. **BROKEN** still, as a known issue says: by two liars and a server that keeps failing | **BROKEN** in `clocks-step-back-while-books-arrive`, `payments-that-equal-a-setoff` | kept (191). **BROKEN** still, as a known issue says: by two liars and a server that keeps failing | kept (187). **BROKEN** still, as a known issue says: by two liars and a server that keeps failing |
| P74 | A crash costs at most one interval and one set-up. | runs.md | kept in one `demo` | not checked | not checked | kept (1) | kept (1) | kept (1) | kept (1) | kept (1) | not checked | kept (1) | kept (1) |
| P75 | A server with an empty disk needs only its key and the charter, and once it says `serving` it holds everything. | replace-a-dead-disk.md | **BROKEN**: a clock that is set back stops repairs, large books are downloaded for ever, and `serving` is said too soon. Otherwise kept: each server alone, and with two others then down | kept (313). **BROKEN** still, as a known issue says: two liars can outrun a large snapshot | kept (218). Not with a large state | kept (203). Not with a large state | kept (200). Not with a large state. **BROKEN** by a review's report: a server that has moved, or is recovered as root, cannot start | kept (263). Not with a large state. **BROKEN** still, as a known issue says: while two liars fill the log and two peers' disks are slow | kept (308). Not with a large state. **BROKEN** still, as a known issue says: while two liars fill the log and two peers' disks are slow. **BROKEN** by a review's report: the manager's nights are not copied | **BROKEN** in `clocks-step-back-while-books-arrive`. **BROKEN** still, as known issues say: while two liars fill the log and two peers' disks are slow, and for the minutes of past nights | **BROKEN** in `clocks-step-back-while-books-arrive` | kept (214). Not with a large state. **BROKEN** still, as known issues say: while two liars fill the log and two peers' disks are slow, and for the minutes of past nights | kept (197). Not with a large state. **BROKEN** still, as known issues say: while two liars fill the log and two peers' disks are slow, and for the minutes of past nights |
| P76 | A server that says `copying` answers firms and can sit in a committee. | service.md, Starting; replace-a-dead-disk.md | kept: one history with slowed copying, in which such a server computed four times | not checked | not checked | kept (4) | kept (4) | kept (4) | kept (4) | not checked | kept (4) | kept (4) | kept (4) |
| P77 | A server on an old or damaged disk notices, mends itself, and never votes twice or denies what it gave out. | replace-a-dead-disk.md; service.md | **BROKEN**: one flipped bit stops a server at every start. Otherwise kept as far as clients see: histories | kept (296) | kept (201) | kept (184). **BROKEN** still, as a known issue says: a flipped bit in a journal's sequence number | kept (176). Also for a flipped bit in a large store | kept (239). Also for a flipped bit in a large store | kept (283). Also for a flipped bit in a large store | kept (333) | kept (117) | kept (189). Also for a flipped bit in a large store | kept (172). Also for a flipped bit in a large store |
| P78 | A server may be killed at any moment, and stops by itself only when a write fails. | run-under-systemd.md | kept: histories, in which no server stopped by itself, unless its disk was full or its seat replaced | kept (558) | kept (452) | kept (586) | kept (669). **BROKEN** by a review's report: once its program file is replaced, a server ends where it should restart | kept (696) | kept (826) | kept (680) | kept (424) | kept (831) | kept (764) |
| P79 | While a run is paused, `status` says why. | a-paused-run.md | not checked | kept (1) | kept (1) | kept (1) | kept (1) | kept (1) | kept (2) | kept (2) | kept (1) | kept (2) | kept (2) |
| P80 | One liar spoils at most three committees, and two at most twenty. No honest server is named alone. | failing-servers.md; a-suspected-liar.md | **BROKEN**: a replacement gets honest servers named as liars, and a restart gives two liars their twenty committees again. The counts were not checked | kept (2). The counts were not checked | kept (2). The counts were not checked | kept (2). The counts were not checked | kept (24). One liar spoilt two committees, and two spoilt five | kept (24). One liar spoilt one committee, and two spoilt six | kept (24). One liar spoilt two committees, and two spoilt six | **BROKEN** in `liar-hoards-the-timeout` | kept (1) | kept (24) | kept (24) |
| P81 | Two lying servers cannot mislead a firm's client or the manager's page. | client-library.md; managing.md | **BROKEN**: liars who leave out statements mislead it, and server 4 alone sets the cutoff that it shows. Otherwise kept for the client: three histories with liars. The manager's page was not checked | not checked | not checked | **BROKEN** as for P54, although no lie was believed. Kept for the status, statements, recovery, receipts and the manager's nights | kept (52) | kept (52) | kept (52) | not checked | kept (52) | kept (52) | kept (52) |

## Secrets and abuse

| | Promise | Source | At 07b5525 | At 5314d9f | At 4a06697, with the new solver | At f46d4e0f | At 15c3f5e | At 66e42cc | At 640f95c | At 8dbce6d | At 8dbce6d, second playing | At c01a30e | At 0471bbe3 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| P82 | Two servers with any firms learn only what the threat model lists. | threat-model.md; SECURITY.md | not checked | not checked | not checked | not checked | not checked | not checked | **BROKEN** in `an-export-that-has-not-changed`. As for P11 and P12. Seeds and the sizes of requests showed nothing. Timing and the committee's messages were not checked | kept (29). **BROKEN** still, as known issues say: as for P11 and P12 | **BROKEN** in `two-economies-look-alike` | kept (40). Seeds and the sizes of requests showed nothing. Timing and the committee's messages were not checked. **BROKEN** still, as known issues say: as for P11 and P12 | kept (40). Seeds and the sizes of requests showed nothing. Timing and the committee's messages were not checked. **BROKEN** still, as known issues say: as for P11 and P12 |
| P83 | No server gets a seed of a pair that it is in, and seeds leave a firm only under a charter that five have just confirmed. | threat-model.md; amendments.md | not checked | not checked | not checked | kept (1). Only that no book leaves a firm while four servers answer. Who gets which seed was not checked | kept (1). Only that no book leaves a firm while four servers answer. Who gets which seed was not checked | kept (1). Only that no book leaves a firm while four servers answer. Who gets which seed was not checked | kept (22). Seeds were sought in each server's memory and on its disk | kept (20) | kept (1) | kept (21). Seeds were sought in each server's memory and on its disk | kept (21). Seeds were sought in each server's memory and on its disk |
| P84 | Logs, metrics and status pages hold nothing secret. | run-under-systemd.md | not checked | kept (1). Only logs and the status, for one invoice | kept (1). Only logs and the status, for one invoice | kept (1). Only logs and the status, for one invoice | kept (1). Only logs and the status, for one invoice | kept (1). Only logs and the status, for one invoice | kept (2). Also for seeds, in logs at `debug`, the metrics and the status page | kept (1) | kept (1) | kept (2). Also for seeds, in logs at `debug`, the metrics and the status page | kept (2). Also for seeds, in logs at `debug`, the metrics and the status page |
| P85 | Nobody can make a server spend disk, memory, processor or link beyond the listed bounds, or stop a run for good. | resources/README.md; SECURITY.md | **BROKEN**: two liars stop the log, a book that does not fit stops every run, and silent calls take eight times their memory | kept (2). Not against a book that does not fit, which was refused: see above | kept (4) | kept (7). **BROKEN** still, as a known issue says, by calculation: snapshots pile up before a slow disk | kept (7) | kept (7). **BROKEN** still, as a known issue says: a server that gets no snapshot keeps every block | kept (7). **BROKEN** still, as a known issue says: a server that gets no snapshot keeps every block | **BROKEN** in `a-run-while-the-run-ports-are-flooded`, `book-that-does-not-fit-in-memory`. **BROKEN** still, as a known issue says: a server that gets no snapshot keeps every block | kept (3) | kept (7). **BROKEN** still, as a known issue says: a server that gets no snapshot keeps every block | kept (7). **BROKEN** still, as a known issue says: a server that gets no snapshot keeps every block |
| P86 | No bytes from outside crash a server or a firm's tool, and no file or web page can attack that tool. | SECURITY.md; promises.md | **BROKEN**: a supplier's PDF rewrites the contacts, and small files hang the importer | kept (1,036) | kept (1,034) | kept (1,240) | kept (1,965) | kept (1,952) | kept (2,210) | kept (1,087) | kept (1,084) | kept (2,234) | kept (2,178) |

## Added on comparing the list with the documents again

| | Promise | Source | At 07b5525 | At 5314d9f | At 4a06697, with the new solver | At f46d4e0f | At 15c3f5e | At 66e42cc | At 640f95c | At 8dbce6d | At 8dbce6d, second playing | At c01a30e | At 0471bbe3 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| P87 | An operator signs only what it has named or seen: an enrolment, a key or a quota only against its own list. | enrol-a-firm.md; promises.md | **BROKEN**: `charter sign` submits a suspension before it shows it | kept (1) | kept (1) | kept (1) | kept (1) | kept (1) | kept (1) | kept (1) | not checked | kept (1) | kept (1) |
| P88 | With fewer than five servers, no book is said to be saved. | README.md, promise 1; promises.md | kept: histories (see P1) | kept (1) | kept (1) | kept (2) | kept (2) | kept (2) | kept (2) | kept (1) | kept (2) | kept (2) | kept (2) |
| P89 | A firm is given no other firm's statement, book or account, and only an operator is told a firm's record. | promises.md; enrol-a-firm.md | not checked | not checked | not checked | kept (10). Not for a firm's record | kept (10). Not for a firm's record | kept (10). Not for a firm's record | kept (10). Not for a firm's record | not checked | kept (10) | kept (10). Not for a firm's record | kept (10). Not for a firm's record |
| P90 | A supplier's document cannot change the contacts or the backup's length, or fill the book. | promises.md; client-library.md, Limits | **BROKEN**: a PDF rewrites the contacts, and long numbers double the backup | **BROKEN**, as a known issue says: long numbers lengthen the backup. For the contacts, see P86 | **BROKEN**, as a known issue says: long numbers lengthen the backup. For the contacts, see P86 | **BROKEN**, as a known issue says: long numbers lengthen the backup. For the contacts, see P86 | kept (1). That is the backup's length. For the contacts, see P86 | kept (1). That is the backup's length. For the contacts, see P86 | kept (1). That is the backup's length. For the contacts, see P86 | not checked | kept (1) | kept (1). That is the backup's length. For the contacts, see P86 | kept (1). That is the backup's length. For the contacts, see P86 |
| P91 | The time and size of a firm's requests do not tell servers whether it had a setoff, or whom it looked for. | bookkeeper.md; threat-model.md | **BROKEN** by the code: a slow `--notify` makes `watch` skip a round | **BROKEN**, as a known issue says: the client's pauses. Not played | **BROKEN**, as a known issue says: the client's pauses. Not played | **BROKEN**, as a known issue says: the client's pauses | **BROKEN**, as a known issue says: the client's pauses. Not played | **BROKEN**, as a known issue says: the client's pauses. Not played | kept (11). That is only their size. **BROKEN** still, as a known issue says: the client's pauses | not checked. **BROKEN** still, as a known issue says: the client's pauses | **BROKEN** in `two-economies-look-alike` | kept (11). That is only their size. **BROKEN** still, as a known issue says: the client's pauses | kept (11). That is only their size. **BROKEN** still, as a known issue says: the client's pauses |
| P92 | A firm is shown no statement that breaks promise 3, whoever signed it. | promises.md; bookkeeper.md | not checked | not checked | not checked | not checked | kept (102). Only for flipped bits in a firm's files. No false statement was signed | kept (102). Only for flipped bits in a firm's files. No false statement was signed | kept (102). Only for flipped bits in a firm's files. No false statement was signed | not checked | kept (101) | kept (101). Only for flipped bits in a firm's files. No false statement was signed | kept (102). Only for flipped bits in a firm's files. No false statement was signed |
| P93 | No run opens more than the default unless the charter chooses so. Firms are told, and colluders cannot stretch such a run beyond its cap. | found-a-cooperative.md; README.md, What leaks | not checked | not checked | not checked | kept (1). Only that the default opens no more. Colluders were not played | kept (1). Only that the default opens no more. Colluders were not played | kept (1). Only that the default opens no more. Colluders were not played | kept (1). Only that the default opens no more. Colluders were not played | kept (1) | kept (1) | kept (1). Only that the default opens no more. Colluders were not played | kept (1). Only that the default opens no more. Colluders were not played |
| P94 | The auditor's flag says truly whether a night is settled, and `until-balanced` stops only on one that is. | clearing.md; upper-bound.md | **BROKEN**: a night that lost two thirds counts as settled | **BROKEN**, as a known issue says. Not played | not checked | kept (1). Only one night, which was settled. `until-balanced` was not played | kept (1). Only one night, which was settled. `until-balanced` was not played | kept (1). Only one night, which was settled. `until-balanced` was not played | kept (2). Only two nights, which were settled. One was `until-balanced` | not checked | kept (1) | kept (2). Only small nights, which were settled | kept (2). Only small nights, which were settled |
| P95 | Only the charter's keys pass for servers, also through a WebSocket and its proxy. | client-library.md, On the wire; the-page.md | not checked | not checked | not checked | kept (3). Also through a proxy that swaps the servers, in `tools/browser-test` | kept (3). Not through a WebSocket | kept (3). Not through a WebSocket | kept (3). Also through a proxy that swaps the servers, in `tools/browser-test` | not checked | kept (3) | kept (3). Not through a WebSocket | kept (3). Not through a WebSocket |
| P96 | The browser's stored files are unreadable without the password, and the same sources build the same page. | the-page.md | the page built to its published hash. A weak password was guessed by another local page | not checked | not checked | kept in Chromium, by `tools/browser-test` and against another local page. The page was built only once | not checked | not checked | kept in Chromium, by `tools/browser-test` and a search of the browser's profile. Two builds on one machine gave the same page | not checked | not checked | not checked | not checked |
| P97 | A client whose charter was last confirmed over 300 days ago neither sends nor fetches, and takes no older charter. | amendments.md; bookkeeper.md | **BROKEN**: `renew-charter` takes an older one. The 300 days were not checked | kept (1). The 300 days were not checked, and a known issue says that they hold only for a firm's folder | kept (1). The 300 days were not checked, and a known issue says that they hold only for a firm's folder | kept (2). **BROKEN** still, as a known issue says: the 300 days hold only for a firm's folder | kept (3). Also for an operator's copy | kept (3). Also for an operator's copy | kept (3). Also for an operator's copy | kept (1) | kept (2) | kept (3). Also for an operator's copy | kept (3). Also for an operator's copy |
| P98 | A server with an edited charter, or without `data/`, refuses to start and says what to do. | amend-the-charter.md; replace-a-dead-disk.md | not checked | kept (2) | kept (2) | kept (2) | kept (2) | kept (2) | kept (2) | kept (2) | kept (2) | kept (2) | kept (2) |
| P99 | After three lost disks, `recover --vote-at-once` on one of them gets the log going again. | replace-a-dead-disk.md | not checked | kept (4) | kept (4) | kept (4) | kept (4). **BROKEN** by a review's report: a restart uses up `--vote-at-once` | kept (4) | kept (4) | **BROKEN** in `three-lost-disks-and-wrong-starts` | kept (4) | kept (4) | kept (4) |
| P100 | `list-for` shows a partner the invoices with that partner and no others, and `compare` finds each difference. | with-a-partner.md | not checked | kept (2) | kept (2) | kept (2) | kept (2) | kept (2) | kept (2) | not checked | kept (2) | kept (2) | kept (2) |
| P101 | The cutoff that a firm is shown is the true one, whatever two servers say. | bookkeeper.md; client-library.md | **BROKEN**: server 4 alone sets it | not checked | not checked | kept (7) | kept (7). **BROKEN** by a review's report: as for P31 | kept (7) | kept (13) | kept (1) | kept (13) | kept (13) | kept (13) |
| P102 | The forecast warns before a run outgrows a server's memory, and each alert fires when it should. | size-a-server.md; run-under-systemd.md | **BROKEN**: the forecast ignores accounts. The alerts were not checked | not checked | not checked | kept (1). Only that one small run stayed within its forecast. The alerts pass their own tests | kept (2). Only that one small run stayed within its forecast | kept (2). Only that one small run stayed within its forecast | kept (14). Only that one small run stayed within its forecast, and that the alerts' metrics exist | kept (14) | not checked | kept (14). Only that one small run stayed within its forecast, and that the alerts' metrics exist | kept (14). Only that one small run stayed within its forecast, and that the alerts' metrics exist |
| P103 | The README's two commands work in a clean clone, and `demo` equals `rehearse`. | README.md; trying-it.md | kept for `demo` (see P39). The clone was not checked | not checked | not checked | kept (2). Only `demo`. The clone was not checked | kept (2). Only `demo`. The clone was not checked | kept (2). Only `demo`. The clone was not checked | kept (2). Only `demo`. The clone was not checked | **BROKEN** in `demo-equals-its-rehearsal` | kept (2) | kept (2). Only `demo`. The clone was not checked | kept (2). Only `demo`. The clone was not checked |
| P104 | Books that fit the usual shape are of one size to servers, whatever is in them or was set off. | threat-model.md; bookkeeper.md | not checked | not checked | not checked | not checked | not checked | not checked | kept (11) | not checked | **BROKEN** in `two-economies-look-alike` | kept (11) | kept (11) |
| P105 | A quota that is cut below a firm's book ends that book from the open run on. Closed runs keep it. | enrol-a-firm.md | not checked | not checked | not checked | not checked | not checked | not checked | kept (2) | kept (2) | not checked | kept (2) | kept (2) |
| P106 | An enrolment or an amendment lapses when seven runs have closed since it was proposed. | enrol-a-firm.md; amend-the-charter.md | not checked | not checked | not checked | not checked | not checked | not checked | kept (3) | kept (3) | not checked | kept (3) | kept (3) |
| P107 | A former auditor gets nothing more, and a new one gets the kept runs that had an auditor. | amend-the-charter.md | not checked | not checked | not checked | not checked | not checked | not checked | kept (4) | kept (4) | not checked | kept (4) | kept (4) |
| P108 | `/health` says 200 while a server is serving, and 503 while it is paused. | run-under-systemd.md | not checked | not checked | not checked | not checked | not checked | not checked | kept (2) | kept (2) | not checked | kept (2) | kept (2) |
| P109 | A setoff from Python's `watch` comes again until the loop has asked for the next event. | python.md | not checked | not checked | not checked | not checked | not checked | not checked | kept (1). Without a wheel | not checked | kept (1) | kept (1). Without a wheel | **BROKEN** in `a-python-loop-that-ends-at-a-setoff`. As for P50. Without a wheel |
| P110 | A server whose state four others contradict stops, and says so. | service.md | not checked | not checked | not checked | not checked | not checked | not checked | not checked | not checked | not checked | not checked | not checked |
