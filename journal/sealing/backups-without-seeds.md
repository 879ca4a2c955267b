# Backups without seeds

10 January 2027. The guide is [back up and restore](../../docs/back-up-and-restore.md).

Since then, [only the restored log certifies a restoration](one-successor-of-a-charter.md), and [new keys and suspensions make points too](../bugs/a-backup-was-not-what-it-said.md).

**The problem.** Four lost disks ended a cooperative. Copies helped only if all seven servers were stopped together, and then [a run got a second result](a-restore-of-all-servers.md). We want copies that are made on running servers, at different times, to bring it back beside two liars.
No run number may get a second result, no refresh may be undone, and a stolen backup may show no more than a stolen disk.

## The idea

We began by asking how to bring the seeds back. But **no book from a backup may ever be in a run.** Runs that the backup lacks may have set its invoices off, and later books may have withdrawn them.
Firms need no seeds from the servers either: a firm's key opens its books, and the release pad of a published run is in the state.

So **a backup holds no seed.** It has only what all seven hold alike, under one hash that five have signed. One honest copy is then enough, and the newest can be used.
A restore takes five operators' *keys*. It brings back the members, the charter, the statements, and the books for their firms to read. It ends every book, and firms send again.

## The design

1. **A restore point** is the state just after the entry that publishes a run. Each server writes it to a file, signs its run and hash, and asks its peers for their signatures, as for an enactment. The log and its snapshots do not change.
2. **`server backup`** copies the point with five signatures, the charter, and what the point names by hash: the kept results, the archive, and the contents of the books that were in a published run. None of those is erased before the next publication, so it needs no lock.
   It never opens `seed/`, the seed file, `runs/keys`, checkpoints, a refresh's files or the key. Roots for notices come along, and are checked by their authors' codes.
3. **A restoration** is an enactment with the same terms, which operators sign without a log. It names the point, with its run *P*, and a *first run M*. It begins an epoch. The numbers between *P* and *M* are the *gap*.
4. **`server restore`** needs the server stopped. It takes the newest point among the backups that it is given and the server's own, and refuses a proposal with any other. It checks every file, sets `data/` aside, installs the first state as a snapshot with an empty record of votes, and **only then signs.** Without `--sign` it only shows what would be lost. So a signature is a server that has left the old log, and holds all.
   What was set aside is erased, seeds first, once the server has caught up, and until then it does not say that it has erased its old seeds. It refuses while five servers take part. The other two servers fetch the snapshot and the files as any server with an empty or old disk does.
5. **The first state** is a pure function of the point and the charter. It keeps the firms, the published runs and their books, all ended at *P*. It drops all else.
   To the rest of the server it is **a refresh at run *M* − 1 that kept nothing**, and *M* − 1 counts as published. So every rule for refreshed books holds at once: no seeds are asked for, stored or served, and a new book must account for *M* − 1.

### One rule of the clock

No copy can know how many runs came after it, since operators may close runs at will. So run numbers come from the clock:

> *M* is a number of minutes since 1970. An operator signs only while its clock is **before** minute *M*. After a restoration, the log ignores readings of a clock from before minute *n* while run *n* is open.

| Claim | Argument |
|---|---|
| No run of a lost history has a number from *M* on. | Its close was made final by five, and five signed the restoration. One honest server did both, and in that order, so the close came before minute *M*. If that history had been restored, five readings had reached the run's own minute, so its number is below *M*. If not, it is far below 30 million. This assumes that honest clocks err by less than the time from the last close to minute *M*. |
| One restoration never starts two histories with a result. | Only signing gives a server an empty record of votes, and that ends at minute *M*, before any run can close. Later, an empty disk must be readmitted by five. So an old proposal, signed or not, is of no use after a second disaster. |
| Two restorations do not run side by side. | Three honest signers of the later one have left all earlier logs, so four voters remain. |
| Liars cannot replay a lost log, even one of the same epoch's number. | Votes, entries and rollback counters are signed under the restoration's hash, in place of the charter's id. |
| Liars cannot replay a lost book. | Each honest server needs its own 15 seeds from the firm. The book must also be of the new epoch, and account for *M* − 1. |
| Liars cannot forge a point. | It takes five keys, as a statement does. Nor is one taken whose run lies in an earlier gap. |
| They cannot force an old one, or one whose files they withhold. | Three signers are honest. None signs for a point older than its own, or before it holds every file. |
| They cannot put the nights off for long. | Nobody signs for an *M* that is over two days ahead. |
| They can refuse to sign, or sign and never vote. | It then takes all five honest operators, though still only one copy. The same is true of the log on any day. |

### Why no refresh is undone, and what a thief sees

A restore brings no seed onto any disk, and only books with new seeds are ever run. So it does not matter which refreshes lie between the copies. A surviving server erases its old seeds as after a refresh.

A stolen backup shows what the log shows to one operator: the members, the shapes of their books, and when they sent them. **Seven stolen backups show no more than one.** The rest is sealed, and is on every disk too.
But a backup that is not renewed outlasts retention and a change of key. With a firm's old key, or three seats' old seeds, it shows that firm's books and statements, as an old disk does.

### What firms' programs do

1. They learn of the restoration as of any amendment, and tell once what may be lost. A program of an earlier release cannot read it, and so cannot send. The old alarm stays, for servers that were put back without one.
2. **Statements of the gap that a folder has stay in force.** Once five servers have called *M* − 1 published, it takes no further one, whatever liars offer.
3. A folder whose newest book is its own, and that has seen no other computer send for 30 days, goes on from that book, less all setoffs that it knows. It counts as unsaved, so `watch` sends it. Its invoices [wait for `confirm`](../offers/paying-once.md#a-restore).
   Any other folder starts afresh, as after a theft: it takes only restrictions, waits for files, and asks about withdrawals that may be lost.
4. Whatever counts runs back, such as retention and the 35 runs of a remainder, skips the gap.
5. Notices of the gap still verify, so a firm that missed a statement gets its lines from its partners.

**Nothing is set off twice.** If both firms know a lost setoff, both have subtracted it. If one does, their amounts differ, and the invoice is not confirmed until the other has booked the notice. If neither does, neither has booked it, and neither's program will take it.

## What is lost

- **A run in the gap is no longer all or nothing.** If two partners both missed it, their line is gone, while their lines with others stand. Each can work out its difference from notices, and the cooperative must settle it by hand. No design can bring back what no copy has.
- A debtor that missed a setoff and has no notice of it can pay that amount again.
- Audits, and the escrow: a firm that loses its key cannot read its books from before the restore.
- Enrolments, **replaced keys** and suspensions since the point. So a stolen key works again, until the operators replace it again.
- An amendment that none of the five knows of. Firms that know it need a fresh charter.
- Withdrawals from a second computer of which the first never heard. A person must repeat them before confirming.

## What it costs

Since then, [the state is encoded aside](../bugs/saves-paused-for-encoding.md).

The state stands still while a point is encoded, as it does for the fingerprint at each close. That begins once the publication is announced, so it delays no statement, but it does delay the saves of those seconds.
For a synthetic state of 400,000 firms, in a release build on a busy machine, one pass took 0.3 s for 41 MB after one night, and **2.0 s for 761 MB after 35.** A state with a field of a later version takes two passes. Copying the state, to encode it elsewhere, took 1.2 to 1.5 s and would gain little.
A backup or a restore of that size was not timed.

## Tests

| | |
|---|---|
| `cooperative/backups.rs` | The guide's drill on real servers, with each refusal. It searches the backups, and all seven disks after the restore, for the books' and the servers' seeds. One server survives and is never stopped. |
| `a_cooperative_is_restored_twice_from_backups_of_different_ages` | Ten nights under the checker of histories, with five copies made while firms send. Five disks are lost while firms keep asking, and again the next day. Refreshes come before and after. Every firm's program has seen the lost runs. |
| `scenes/restorations.rs` | A lost withdrawal, second computers, an expired book, and a lost setoff of a part or all of an invoice that only one partner knows. |
| `state/tests/restoration.rs` | The first state, the rule of the clock, and counting across gaps. |

No test has a lying server during a restore.

## Options that we rejected

The first four were in our first design, which was never built.

| Option | Why not |
|---|---|
| A point is a snapshot of the log, after each publication and amendment | It changes when snapshots are taken, on which all must agree. The state's hash is enough, and amendments prove themselves. |
| Restoring servers offer each other points and nonces, in a mode of their own | A second protocol, for what one file and one rule of the clock do. Nonces stopped an old certificate from starting a second log, and the deadline does that. |
| A new kind of book, *seedless*, and a gap that is neither published nor abandoned | Every rule for refreshed books would be written twice, and five loops over run numbers would take 30 million steps. |
| Books are fetched in the background, and may be missing | A liar could then name books that nobody has, and a firm's account cannot be told without its book's header. |
| Copy `data/`, by a snapshot of the file system | It has seeds, so each copy counts for ever as a server that was broken into. Copies of different ages start nothing. |
| Copy seeds, and restore the third newest state | It needs three honest copies from between the same two refreshes. Two from before and two from after open nothing, which is just what a refresh promises. It loses the newest runs, and gains only books that are unsafe to run. |
| Encrypt those seeds to a key that each refresh destroys | The key must outlive the disk and yet be erased in time, which is the same problem again. |
| Keep seeds for the escrow and audits alone | Three copies of the escrow's seeds open the book. |
| Take the state that three copies agree on | Copies of different ages agree on nothing, and the blocks between them are erased. |
| Have each backup order its own snapshot | Seven a night, each of which halts the state while it is encoded, and a slow peer would hold the backup up. |
| Go on at the next run number, or after the highest that any firm shows | That is today's bug. The firm that holds the highest may be away. |
| Skip as many numbers as there were cutoffs | Runs can be closed by hand. |
| Close no run far beyond the last backup | A failed backup would stop the nights, and liars could hide the newest. |
| Count restores in a run number's high bits | A second restore from the same copies gets the same count. |
| Found a new cooperative | Firms lose their statements and enrol again, and nothing tells their programs that the old books have ended. |
