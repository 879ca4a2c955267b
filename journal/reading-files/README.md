# A reader asks rather than guesses

4 January 2027.

**The problem.** An invoice is cleared only if two firms' books agree on it exactly. Their files come from different programs, and a misread row can set off what is not owed.

**What we chose, and why.** Each firm brings numbers to one spelling. Ours forgives six of seven kinds of retyping, and none of 5,760 made-up numbers collided.
A table is read by [the evidence in all of it](evidence-in-a-file.md), such as its sums and headings. Every line ends as an invoice, a finding, a heading or a total. Unknown marks are [one question](whole-headers-and-one-question.md), whose answer is kept.

| What lost | Why |
|---|---|
| Fuzzy matching in the circuit | It would multiply the join's cost. |
| Joining a number's parts; keeping only its digits | 72 and 1,032 of those numbers collided. |
| Reading one row at a time | 26 inputs were misread, and pounds were set off as euros. |
| Passing over a column for one word in its header | `S/H Saldo` hid a credit, and a run set off 1,071.95 where 833.95 was owed. |
| A question for each doubtful value | Up to 14 for ten rows |

**Today** it stands. The lists of words have no end, and [some rows are still misread](../../docs/known-issues.md). See [what it reads](../../docs/what-it-reads.md).

## The trials

- [Matching and importing](matching-and-importing.md)
- [Reading a file by the evidence that it holds](evidence-in-a-file.md)
- [Catching a firm's mistakes early](catching-mistakes-early.md)
- [When a reader cannot tell whether a bill is paid](cannot-tell.md)
- [Asking once](asking-once.md)
- [A column counts by its whole header, and all marks are one question](whole-headers-and-one-question.md)
- [A row that is not understood stops what it might lower](rows-that-may-be-anything.md)
- [A term needs its unit](terms-need-their-unit.md)
- [National e-invoices](national-e-invoices.md)
- [Name what is understood, and let the rest wait](naming-what-is-understood.md)
- [Setoffs that book themselves](ledgers.md)
- [The connectors guess nothing, and lose nothing](connectors-guess-nothing.md)
