# Saving in two steps

"Saved" has to mean two things: the book survives any two disks, and it is in the run that the receipt names.

With one step, a receipt after the sync, the second fails. A leader can leave the book out of the log until the run has
closed. If instead the leader alone logs books, a liar logs one that nobody holds, and the run waits for it for ever. So
first five servers store the book, then the log admits it, and only then does anyone sign a receipt.

Five, because two of them may lie and each seed is withheld from two more. That leaves one honest holder for the worst
seed, which is why the other two servers fetch every book at once instead of when a run needs it.

## Who gathers the five?

For 400,000 books. Only the last was built; the others' figures are arithmetic.

| Option | Firm's round trips | Log | Signature checks, each server |
|---|---|---|---|
| The firm gathers five signatures | 2 | 150 MB | 2 million |
| The same, servers signing Merkle roots | 2 | 800 MB of paths | few, with a cache |
| Voters vote only for books that they hold | 1 | 20 MB | none. But a firm that sends to some servers only can void honest leaders' blocks. |
| **Each server logs what it has stored, and the ledger counts** | 1 | at most 150 MB | one for each entry of up to 4,096 books |

The firm's own signature is checked once by each server that stores the book, and never by the ledger: of five that say the
same, three are honest.

The last option had a gain that we did not foresee. A signed acknowledgement is good for ever, even after its signer's disk
has died. A word in the log can be taken back, and a server's readmission withdraws all its pending ones.

Its danger is the state that it keeps for books that never reach five. We first thought of expiring them by age, which
needs a clock and bounds nothing in the meantime. Instead each server has two places for each firm, and a third book
displaces its own oldest. Neither a firm nor a liar can grow the ledger, and neither can displace another's word.

## Receipts

Thousands of firms wait at once, and waking them all at each entry would cost millions of wake-ups a second. So the ledger
names the firms that an entry touched, and one task compares just those with the disk. It signs the receipts that are due
under one Merkle root, erases what is no longer needed, and lists what is missing. Recovery is the same task with every firm
touched, so there is no separate code to go stale.

The figures are in `docs/service.md`: 399,000 books in 69 s on a busy machine, at 64 s of CPU a server.

## Cutoffs

A receipt names the run that the ledger chose, so a wrong clock can never drop a book. At first that was the run open at the
book's place in the log, which [let late books in](../log/cutoffs.md). Expiry and retention count runs, not days: no clock
can make a server erase.
