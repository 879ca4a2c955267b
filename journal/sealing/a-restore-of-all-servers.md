# A restore of all servers gave a run two results, and no firm was warned

10 January 2027.

**The problem.** Seven disks that are put back from old copies are beyond the promises, but operators will do it after a disaster. A stress test did, with three firms. One held a statement of run 1 with 4.00, and receipts for a book that the copies lacked.
Run 1 was computed again, and its partners were shown 10.00. Its `status` said `is_saved`, with nothing that needed attention, in 3 of 3 tries.

**Cause.** The client took any account on which five servers agreed, and never compared it with what five had signed before. It also never looked at a run again once it had the statement.

## What the client now compares

Before it takes anything from an agreed account (`crates/client/src/firm/restore.rs`):

| It holds | The alarm is raised if | Why two liars and any lagging servers cannot bring that about |
|---|---|---|
| The newest book that five have named, in receipts or an account | The account has a lower sequence number, or another book under that one | Any two sets of five share three servers, so an honest one. Its state only moves forward, and has one book for each number. |
| The last run that five called published | The account has an earlier one | The same. |
| A statement beyond that, which came while few servers answered | Its run is open or abandoned, or an earlier one is undecided | Three honest servers signed the certificate, each after the log had fixed the result, and one of them is among any five. Being unpublished is **not** enough: [liars can hand out a result early](../bugs/liars-open-a-result-early.md), and then agree with three that lag. |
| The last agreed statement, and any later ones | Three servers give one digest for that run's publication, and it is not ours | One of three is honest, and a run has one result. |

The first three arguments need the account to be asked for *after* the folder's knowledge was gained. Another program on the same folder can save a book in between. So on a suspicion the client asks again, and only that answer counts.

A publication has the random name of its attempt, so two histories never meet again, and one run stands for all before it. It must be the last *agreed* run. Our first design compared the newest statement, but one that is fetched while three servers are
silent comes from the new history, and would have hidden the old one for good. After a mismatch the client walks back to the first run that is the same.

## How to learn of a second result

An account shows nothing once the restored servers have caught up to the same run, if the firm's book is older than the copies.

| Option | |
|---|---|
| Fetch the statement again | It works with every release, and two certificates are a proof. But it is 16 bytes a slot at every look, or 16 MB for a million slots. It comes from one server at a time, so each silent one adds a second to a sending, and a liar that kept the old statement hides the restore. |
| Ask for an attestation again | Servers charge 400 bytes a slot for it, and cannot always give one after a refresh. |
| Compare `Request::Nights` | It has the cutoff and counts of firms, which a scheduled run has again. |
| A digest in the account | Programs of earlier releases could not read it, and five mixed releases would not agree. |
| **A new question, `Publication`** | 32 bytes from each server, from memory. The first three alike end it, so silent servers cost nothing. It needs version 4 of the charter. |

It costs each fetch and sending one more round trip and one step of the pace, once the firm has a statement. **Privacy:** it is asked whatever the statements say, and names a run that the servers know the firm to have fetched. The answer is a digest of what every firm
of the run is given. The work before it is one reading of a statement, whose size is public.

## What follows the alarm

| Option | |
|---|---|
| A piece of news, and carry on | `watch` would forget it once it was mailed, and would send a book made from the restored one, which lacks the withdrawals since. |
| Tell the firm to begin in a new folder | No code, but the withdrawals are lost, and a new folder tells every run again. |
| Offer nothing until the servers have passed the lost runs | A copy that is a month old would cost a month of setoffs. |
| **Stop until a person has read it** | Chosen. |

Every fetch and sending fails with `servers_restored`. Once a person accepts it, the folder's records are copied to a folder of their own, since they are the only proof of the first result, and what the servers have lost is removed.
If books were lost, the next is made as after a theft of the key: it takes every restriction from the books at hand, the lost ones too, and offers nothing until new files come.

Nothing is booked twice, because `watch`, `clients`, Python and the connectors each go on from the last run that they have had, and we do not turn that back. They would so pass over a second result in silence, and it is therefore told as news of its own.
Which result counts is for the operators to say.

## What remains

- The alarm [ends the restored book](../bugs/a-book-that-came-back-stood-during-the-alarm.md). Until a firm's program has called, that can be set off. Operators should abandon runs until firms have sent again.
- Under a charter before version 4, or once the run is beyond retention, a second result is noticed only if the firm looks while the servers are behind, or has lost a book too.
- If another of the firm's computers knew of no lost book, and sends until it has passed their sequence numbers, this one is told only that the newest book is from elsewhere. Books do not name their predecessors.
- Copies from before an amendment, an enrolment or a new key give `servers_unreachable`, `not_enrolled` or `wrong_key`. Nothing is called saved, but the cause is not named.

**Tests.** `bin/gridlock-firm/tests/scenes/restores.rs`, and `the_bar_tells_of_a_restore_until_that_is_read` beside it.
