# Long histories

The problem: [the promise checker](the-promise-checker.md) passed 112 schedules on 3c8cc55, and that code could set off 1,600.00 on an
invoice of 1,000.00. It had three blind spots. Its histories had three nights, so no statement was ever erased. Operators closed its runs, so
the calendar was never used twice. And its firms had no accounts of their own, so nobody noticed what a firm was never shown.

## Choices

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| How to drive firms | The command line and its JSON | The library, as the first checker does | A statement's date and the list of runs to book were made in the command, outside the library. And one checker can judge any version's binary. |
| How to pass 60 days | A preloaded library of 45 lines that adds offsets from a shared file | libfaketime; a clock option in the server | It needs no package, each server's error can change while it runs, and the binary under test has no code for tests. |
| How to know an absent firm's setoffs | A copy of its folder fetches them each night | Predicting them | Many results are equally large, so they cannot be predicted. |
| What is true | An invoice's changes, less its setoffs so far | The firms' accounts | Those are what goes wrong. They are the thing to be checked. |
| The charter's limits | Expiry after 3 runs and retention for 4 | 30 and 35 | With the defaults, 60 nights hold no absence past both. `--expiry-runs` and `--retention-runs` set them. |

Some raises, payments and reused numbers are drawn to equal an earlier setoff or amount, since random cents never make the ambiguous cases.

A night costs one run of about 20,000 layers, whatever the number of firms. We had hoped that `until-optimal` would be shorter on
a tiny economy: it has 20,370 layers against 19,979.

Our first histories blamed the old code for dates that were our own doing: the kernel dates files by the real clock. The library now dates the files that a client syncs.
