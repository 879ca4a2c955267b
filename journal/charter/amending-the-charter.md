# Amending the charter, and replacing an operator

**The problem.** The charter was fixed for ever. Another cutoff, a moved server or one lost key meant a new cooperative and 400,000 enrolments, and a known liar kept its seat.
[The protocol](../../docs/amendments.md) is the outcome. These are the choices in it.

## Who certifies an amendment

| Option | Verdict |
|---|---|
| The five operators who propose it | Our first idea, and wrong. A proposal that is signed and dropped is as good as the one that replaces it, so a liar who kept it could fork any client. |
| Five servers, by entries in the log | Unique, and simple. But the block that ends an epoch is then the one with the fifth signature, so the certificate cannot name it. One server could leave on seeing that block final, and the four behind it would never learn where to begin. |
| **Five servers, outside the log, after it** | Chosen. The certificate names the block, and is all that anybody needs to join. |
| Five servers other than the one that leaves | A first review asked for this: only then do too few remain who could hide the change. But two liars could then stop the log for ever by not signing. So the same condition is *reported*, by who has been readmitted, and the old operator counts as faulty until it holds. |

## When it takes effect

We meant to hold an amendment back until the next close. That needs rules for a second amendment before the close, leaves a hostile operator seated for a day, and gives the newcomer no charter to start with.
Instead it is enacted at once and names the open run, and each run looks up its own terms.

Retention was the trap. The archive keeps a firm's last statement once its run is older than the retention. Lengthen the retention, and runs that are already erased look retained, so their
statements drop out of the archive; a book may also be admitted that has missed an erased run. One function now gives the oldest retained run to servers and clients, and never goes back.

`charter reschedule` stays apart. It corrects the calendar and no term, and must not cost every client a link in its chain.

## How servers change keys

Keys are in every TLS listener, every link, the consensus library and the runner's port. Swapping them in place would be a second way of starting, used once in years.
A server stores the charter and executes itself again, which is the path that every crash test takes. The cost is a restart of all seven, for addresses too.

The library numbers views from 0 in each epoch. We put the epoch in a view's high bits and start from a synthetic empty block, so that following, snapshots, the vote log and recovery needed no case for epochs.

## What a client cannot know

The aim was that two liars, helped by *any* former operators, cannot deceive a client. That is impossible: with three former operators they are five of an old charter's seven, and look exactly like the cooperative with
two servers down. Light clients of proof-of-stake chains have the same limit, and we took their remedy, a trusting period: 300 days, against two replacements in 365.

An earlier draft had a client ask three servers for amendments. A review broke it three ways: the three are the former operator and two liars; a retried book has the same seeds;
and a server that is behind repairs the former operator. Hence five confirmations, the epoch in the salt, and the epoch in the header.

The review of this design added four things: that a replacement must void the old operator's attestations and votes at once, that the state and not only the intake must check a book's epoch,
that the plain `Client::save` must confirm the charter too, and that an expired charter must stop fetching as well as sending.

The review of the code then broke it. A server that slept through a replacement takes the former operator for a peer, so with two liars three peers could give it a snapshot with a true position and
the firms' keys swapped. It would rejoin, pass for healthy, and hand over its seeds of every *new* book. We had seen the false snapshot, and thought that a check of its position and a line in the runbook would do.
Now four peers must say afresh that they are in its epoch. The review wanted them also not to have applied a replacement; we did not follow that, since the fifth signature may have to come from a server that needs a snapshot first.
It also found that an old process's readmission could be replayed into the new log, and so make a server look informed. Entries now name their epoch.

## Measured

With two of seven servers down, a third moved ten times in a row, on one machine. The command returned in 0.2 s at most, and five servers served again 6 to 9 s after it began.
The test of that on real processes failed once, on a machine with a load of 700 on 32 cores: the five had not been readmitted 60 s after their restart. We take that for starvation, and have not proved it.
