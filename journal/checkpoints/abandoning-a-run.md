# Abandoning a run

Each run starts from the statements of the one before, so one that never finishes holds up all later ones. The default cap allowed
ten times a full-scale night, and operators had no way out but more memory.

| Option | |
|---|---|
| Servers give up by themselves, after so many strikes | Two liars and a bad network could then void a night. |
| Reopen the run under the same number | Receipts name their run, and a run must have one input. |
| **Five operators sign, the log records it, and the number is never used again** | Chosen. It travels as an early close does. |

**Not once the result is fixed**, although it is not yet published. From then on honest servers hand in the seeds of the release pad, and
liars could show a friendly firm setoffs that never happen. Releasing takes little memory, so it is not what gets stuck.

To the books an abandoned run did not take place. No book has missed it, a book that was new in it is still new, a standing one takes
the statement of the last *published* run, and it does not count toward a book's expiry. It does count toward the retention of statements, which goes by
number. The ledger keeps the numbers of abandoned runs for ever, so that the answer to a firm stays the same.

Abandoning does not remove the cause, since saved books must stay. And a server that runs out of memory at every start is there to take the
request only between two deaths; the client keeps asking. We have not tried that case.

**The default cap** is now 72 million slots: 30 million invoices twice, an eighth of padding, and six slots for each of 400,000 firms.
Small books may still double it. Keeping less room for them would let a few large firms shut the rest out.
