# Long histories

The problem: [the promise checker](../testing/the-promise-checker.md) passed 112 schedules on 3c8cc55, and that code could set off 1,600.00 on an
invoice of 1,000.00. It had three blind spots. Its histories had three nights, so no statement was ever erased. Operators closed its runs, so
the calendar was never used twice. And its firms had no accounts of their own, so nobody noticed what a firm was never shown.

## Choices

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| How to drive firms | The command line and its JSON | The library, as the first checker does | A statement's date and the list of runs to book were made in the command, outside the library. And one checker can judge any version's binary. |
| How to pass 60 days | A preloaded library of 42 lines that adds offsets from a shared file | libfaketime; a clock option in the server | It needs no package, each server's error can change while it runs, and the binary under test has no code for tests. |
| How to know an absent firm's setoffs | A copy of its folder fetches them each night | Predicting them | Many results are equally large, so they cannot be predicted. |
| What is true | An invoice's changes, less its setoffs so far | The firms' accounts | Those are what goes wrong. They are the thing to be checked. |
| The charter's limits | Expiry after 3 runs and retention for 4 | 30 and 35 | With the defaults, 60 nights hold no absence past both. `--expiry-runs` and `--retention-runs` set them. |

Some raises, payments and reused numbers are drawn to equal an earlier setoff or amount, since random cents never make the ambiguous cases.

A night costs one run of about 20,000 layers, whatever the number of firms. We had hoped that `until-optimal` would be shorter on
a tiny economy: it has 20,370 layers against 19,979.

Our first histories blamed the old code for dates that were our own doing: the kernel dates files by the real clock. The library now dates the files that a client syncs.

## On 3c8cc55

A wrong amount is counted once for each firm and invoice. The two longer histories were stopped early to spare the machine.

| Check | What it found | Seed 1, 32 nights | Seed 2, 14 nights | The default test's 3 nights |
|---|---|---|---|---|
| `NoCentTwice` | 1,600.00 set off on 1,000.00 | 10 | 2 | 0 |
| `AllShown` | Setoffs of erased statements were never shown | 49 | 18 | 10 |
| `TrueStatement` | Wrong open amounts | 41 | 17 | 0 |
| `TrueDate` | A statement bore the day on which it was fetched | 155 | 94 | 15 |
| `NeverBlocked` | A raised invoice stopped every sending | 161 | 59 | 2 |
| `RightBook`, `NeverLost` | Books sent after the cutoff were in its run, and so expired a run early | 18 | 6 | 11 |
| `RightCalendar`, `GoesOn` | Three brief clock errors moved the cutoff by a year | not reached | not reached | 8 |

## After the fixes of [absences](../offers/absences-and-wrong-answers.md) and [cutoffs](../log/cutoffs.md)

Seeds 1 to 3 each played all 60 nights: 1,783 saved books, and 180 runs that each cleared the optimum. They took 22 minutes side by side,
at load averages of 150 to 320 on 32 cores. Seed 2 kept every promise. **Seeds 1 and 3 broke `TrueStatement`, five times in all**, and nothing else.

All five have one cause. A firm books a setoff, the invoice is raised, and the firm names too early a run. It is not asked, the setoff is taken
off again, and its statement shows too little open. Nothing is set off against the invoice until the firm sends again, and no cent twice.

| Seed, run | Issued | Set off | Raised | Booked through, said | Open | Stated |
|---|---|---|---|---|---|---|
| 3, 3 | 1,251.31 | 700.10 | 45.03 | 2, 0 | 596.24 | 0.00 |
| 3, 19 | 1,346.56 | 335.96 | 335.96 | 16, 14 | 1,346.56 | 1,010.60 |
| 1, 15 | 1,836.79 | 1,605.80 | 387.27 | 14, 13 | 618.26 | 230.99 |
| 1, 50 | 1,398.31 | 306.01 | 22.85 | 49, 46 | 1,115.15 | 809.14 |
| 1, 50 | 1,642.27 | 1,642.27 | 0.99 | 49, 46 | 0.99 | 0.00 |

In the first and third, invoices that the same run had set off in full were gone from the export, which speaks for the run having been booked.
The client weighs that only when it is told that a run *was* booked. Asking whenever an invoice with a setoff is said to be unbooked would catch all five.
The client now asks [unless the amounts confirm the answer](../offers/absences-and-wrong-answers.md#checking-the-answer).

With that change, on ab54a1d, seeds 1 and 3 played all 60 nights again and kept every promise: 1,186 saved books, and 120 runs that each cleared the optimum.
