# Refreshing the seeds

**The problem.** A book's seeds lasted two months, and a firm's last book for ever. Three servers opened up one after another in that time gave away everything, and a replaced operator counted against every standing book.
[The protocol](../../docs/refresh.md) is the outcome.

## What to seal again

The first draft sealed every kept book and statement under new seeds. We counted what that is for 400,000 firms and 12 million invoices, at 541 MB of slots and 412 MB of statements a night.

| Option | Sealed, if all books are new every night | Verdict |
|---|---|---|
| All of 35 runs | 33 GB | About 7 minutes between near servers. A review also found that it ends recovery after a lost key, since a backup's mask is a hash of all 21 seeds and cannot be shared. |
| What a circuit may read, and each book's 21 seeds in escrow | 10 runs' 9.5 GB, and 9.4 GB of seeds | Old data is only ever read by its firm, so it needs no new mask, only its seeds kept safe. |
| The same, with the 32 bytes that the seeds derive from | 10 GB | The review's idea. It costs 32 bytes in a header. |
| **Only this run's slots, and the escrows** | **1.3 GB** | Chosen. Ten runs were kept readable only for books that leave them out, and our client never makes one that leaves out a published run. So a refresh forbids it. |

With one book for each firm it is 0.8 GB.

## How a firm reads a statement afterwards

| Option | Verdict |
|---|---|
| Keep its masks: work out those of all its future statements now, and seal them | Nothing changes for the firm, but it is 30 runs of 412 MB. |
| The firm fetches its new seeds from the servers | Our design, until its review. With no commitments it takes three holders of each seed, and so five honest servers, where today one gives a firm its statement. |
| **Seal the new seeds under the old, and put that in the slice** | Chosen. It adds 704 bytes to a standing book's statement for each refresh. The price is that three old seats can follow the link. They have read the book already. |

## Where it runs

A refresh needs a committee, failover, attestation and copying to the stand-bys. A run has all that, so the refresh is the run's last step, and its files are part of the result.
The price is that it cannot happen between runs.

We looked for a way without a committee. The difference of two masks is linear, so each server could publish its share of it, and anybody decode five that agree. That is broken: the shares are the sum of the old polynomial and the
new. One server from before, one from after and one that saw the shares have three points of the old one, though no period had more than two. A committee's opening is blinded, and shows only the sum.

## Erasing

We meant to give a stored book an optional set of seeds. But the store puts a value's last 480 bytes in the file of seeds, so a power cut between its two writes would have left a book that decodes as neither form,
and all seven rewrite the same books at the same time. Seeds of zero are written over the old ones, and either half of that write leaves a whole book.

That was broken in review, by one firm and no liar: it deals 21 seeds of zero, every server takes its book for erased, and no run is ever ready again. No seed of zero is admitted now, and a run asks the state whether a book is refreshed.
The review also showed two of our claims to be too strong. A server that has erased can still get the old seeds from one that has not, by a repair. And a book that is saved for a later run spans the refresh.

That form has since gone. It had every covered book read whole before the run, and written again after it: 60 GB each way at full size. A book is now two records, its contents and its seeds with a copy of the escrow.
Seeds without contents, or the reverse, read as a missing book, and so a power cut between the two needs no rule. Erasure became a case of the comparison that removes what the state has dropped, and its own task was deleted.

## Measured

All firms sent a new book on each of 30 nights. The first 29 runs were abandoned to save time, which keeps their books. Each row is one run, on machines in one region.

| Commit | Books | Cores a server | Until ready | Sealing | Erasing |
|---|---|---|---|---|---|
| `0f46146` | 1.0 million | 3, shared | 40 to 58 s | 4 s | 93 to 101 s |
| `0f46146` | 1.0 million | 4, on a smaller machine | 6 s | 4 s | 30 s |
| `497cf26` | 5.0 million | 4 | 22 to 52 s | 14 s | 71 to 148 s |

The first row was [a fault in how we had set up the store](../saving/night-forty.md#what-failed). By the last, the slowest server would take 8.6 minutes for 12 million books, of which 2.6 delay the result.
That is scaled, since the machines' disks held no more. Those books had no backups, which a refresh no longer reads, and a sixth of the usual invoices, whose slots would add some seconds of sealing.
