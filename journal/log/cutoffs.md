# Cutoffs

At first a book was for the run that was open at its place in the log, a run closed when five servers had said that the cutoff had
passed, and the next cutoff came from the median of those five readings. We wrote that a wrong clock "can move a close a little". Playing many
nights in a row showed three things that a single timed run could not.

- With two servers down and one clock an hour slow, a book sent half an hour after the cutoff was set off in that run.
- Three servers were each a year ahead for three seconds, one after another. A first reading was kept for good, so the next cutoff was a year away, and nothing could bring it back.
- The publication had no date. Statements were dated by their files, so two firms booked one setoff on different days.

The rules that replaced these are in [docs/cutoffs.md](../../docs/cutoffs.md).

## Which run is a book for?

The time must come from the servers, since a firm could backdate its own. Each word that a book is stored now carries it: one number an entry, and
one for each holder while a book is pending. The figures are counts of servers that lie or have a wrong clock.

| A book is late if | To let a late book in | To shut a timely one out | Otherwise |
|---|---|---|---|
| any of the first five says so | 5 | 1 | |
| three of the first five say so | 3 | 3 | Two liars and one wrong clock decide |
| five say so, and in time if five say that | 5 | 5 | With two down and one wrong clock, nothing is saved |
| **four say so, and in time if four say that** | 4 | 4 | A split of three to two waits |

No rule that saves books with two down and one clock wrong does better: four right clocks against one slow one look just like four fast ones
against a right one.

It would have been simpler to close the run as soon as four say that it is time, so that only one run ever takes books. But a close cannot be taken back, and
two liars and two clocks that were fast for a moment would end a day's intake for everybody. As it is, they delay only the books of that moment. The price
is that the ledger may hold books for two runs. One sum bounds the size of both, each firm counting with the larger of its two books.

## The next cutoff

| From | Fault |
|---|---|
| The median of five readings | Two liars and one clock that is ahead at the close skip any number of cutoffs |
| The last cutoff alone | An outage of a month is followed by thirty runs, which use up every book's term |
| **The lowest of five readings** | A liar can have those thirty runs, but never more than the charter's timetable has |

The first cutoff cannot come from the lowest, as a liar would begin in 1970. There, four must agree.

Letting a server replace its reading is not quite enough. While the log is stalled, five servers can each queue a wrong reading and its correction, and authors'
entries are taken in turns, so all five wrong ones come first. Hence the clock is read only as a block is applied.

## The date of an early close

Operators could sign one. But a proposal may go round for days while books come in, and it would be its author's clock that the others
nod through. So their request only makes every server tell the time, and the fifth reading closes the run. That costs one more round of the log.

If the close was overdue, it must use up its cutoff. Otherwise the next run would inherit that cutoff, together with the books that were too late for it.
