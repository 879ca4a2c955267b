# Backups without seeds

10 January 2027. **This design is unbuilt and unreviewed.** A model wrote it from the code and the documents. Nothing in it was measured, and no command that it names exists, unless it says "today".

**The problem.** Today four lost disks end a cooperative. Copies help only if all seven servers were stopped together, and then [a run gets a second result](a-restore-of-all-servers.md). We want copies that are made on running servers, at different times, to bring it back beside two liars.
No run number may get a second result, no refresh may be undone, and a stolen backup may show no more than a stolen disk.

## The idea

We began by asking how to bring the seeds back. But **no book from a backup may ever be in a run.** Runs that the backup lacks may have set its invoices off, and later books may have withdrawn them. So the servers have little use for its seeds.

Firms need none from them either. A slice is masked with its firm's seeds and with the release pad, which the state holds once the run is published. The same firm's key opens its books.

So **a backup holds no seed.** It has only what all seven servers hold alike, each part under a hash that five have signed. Then one honest copy is enough, and the newest can be used.
A restore takes five operators' *keys*. It brings back the members, the charter, the statements and the books for their firms to read. It ends every book, and firms send again.

## What `server backup` copies

A *restore point* is a snapshot of the log, with five signatures on its manifest and on the hash of the charter in force.

1. All servers take a snapshot after each block that publishes a run or enacts an amendment. They get the same bytes, as today. It is one more rule of when snapshots are taken, so it needs a new version of the charter.
2. Each signs the manifest, even if its disk skips the snapshot, and asks its peers for their signatures, as for [an enactment](../docs/amendments.md#from-a-proposal-to-a-certificate). Three would not do, since two liars and a former operator are three.
3. Each keeps its newest point beside its two snapshots, and fetches it if it lacks it.

`gridlock server backup --dir DIR --to FOLDER` asks the running server over a Unix socket in `DIR` that only its owner can open, since the stores have one process each. On a stopped server it opens them itself.

| Copied | From | Checked against |
|---|---|---|
| The charter with its enactments | `data/charter.toml` | its id and certificates |
| The point and its pieces | `chunk/` in the log's store | five signatures |
| The blobs of kept results, and the archive | `data/runs/blobs` | the hashes in the point's state |
| The contents of each book that the point keeps | `book/` in the books' store | its id in that state |
| This server's roots for notices, and its copies of its peers' | the `RootStore` | their codes, by their author, when they are used |

**Never copied:** `seed/` and the seed file, `data/runs/keys`, checkpoints, unreleased results, a refresh's files, votes, rollback counters and `identity.key`. The operator keeps the key elsewhere, as today.

**It is consistent without a lock,** because the point names all else by hash, and those files never change. The command fetches what the folder lacks, syncs it, renames the new point into place, and only then erases what that does not name. A crash leaves the old point whole.
The server's erasure never waits for it. If a result or the archive has gone meanwhile, there is a newer point, and it goes on with that. A book that has gone was replaced before any run, or is lost, and is left out. It refuses a point older than the folder's.

A night adds about 7 GB at full size, by [calculation](../docs/size-a-server.md). `--follow` copies each new point, which should be the advised use: what matters most is that no published run is missing.

## How copies of different ages agree

1. Each operator switches its old server off for good, and runs `server restore --from FOLDER`, or without a folder if it has none. That sets `data/` aside, checks the copy, stores a fresh nonce, and starts a server that neither votes nor answers firms.
   It refuses while five servers say that they take part. With three lost disks or fewer, [`recover`](../docs/replace-a-dead-disk.md) loses less.
2. Each *offers* its nonce, its charter and its point. It takes the longest chain of enactments that anybody shows, a firm included. It takes a point of a later view once it has checked the signatures and **holds the snapshot, the results and the archive**, and then offers that. It keeps its own books meanwhile.
3. `gridlock charter restore` makes a proposal, the `Restoration`, from five or more like offers. It has the charter's hash, the point, the nonces, and the *first run* (below).
4. An operator's `charter sign` refuses unless its nonce is there, the charter and point are those that it offers, and the first run's minute is at least 2 after its own step 1 and at most an hour ahead. From then on that server never goes back to the old log.
5. Five signatures make it the charter's next enactment, which begins an epoch with the same keys. The first state is a pure function of the point and the charter. A server whose nonce is in it votes at once, and erases the nonce as it writes its first record of votes. Any other waits to be readmitted, as [today](amnesia.md).
6. Books are fetched from the peers in the background, and nothing waits for them. Once the new log has moved, what was set aside is erased, seeds first.

| Two liars | Why it fails |
|---|---|
| forge a point | It takes five keys, as a forged enactment does. |
| offer an old one | Three of the signers are honest, and none signs a point older than its own. So the result is at least the newest of those three copies. |
| show a newer one and withhold its files | Nobody takes it without the results. It may name books that only they have, but those could not be run anyway. |
| show newer ones to some | Whoever takes one offers it to all, and there are only so many. |
| keep the old log going | Three honest servers have left it, so four voters remain. |
| replay votes of a lost epoch that had the same number | The log's namespace has the restoration's hash, where today it has only the epoch's number. |
| start a second log from the same certificate | It takes five nonces, and honest servers use theirs once. |
| refuse to sign, or sign and never vote | They can. It then takes the keys of all five honest operators, though still only one copy. The same is true of the log on any day. |

The first state keeps the firms, the calendar, the published runs and the books as *seedless*. It ends every book, and drops pending books, clocks and all runs that are not published. The calendar goes on at the first cutoff after the first run's minute.

## Why no run number gets a second result

No copy can know how many runs came after it, and operators may close runs at will. So the numbers come from the clock, by one new rule:

> Run *n* does not close until the agreed clock shows *n* minutes since 1970.

That is about 30 million today, so the rule never touches a cooperative that was not restored, whichever release stored it. A restoration's first run is the present minute and a margin. Any close in the old log was made final by five, and so by an honest signer before step 1.
So its number is below the first run, if honest clocks are within the margin. The same holds for a second restore, even from the same copies, and even if all have forgotten the first.

The numbers in between are the *gap*. They are neither published nor abandoned, and servers say only that they do not know them. Retention, expiry and the schedule of refreshes count runs without it. A later epoch signs no publication for it, and firms' programs take none.

## Why no refresh is undone, and what a thief sees

A restore brings no seed onto any disk, and the only books that are ever run again have new ones. So it does not matter which refreshes lie between the copies, and nobody has to destroy a backup after one. Later refreshes leave seedless books out.

A stolen backup shows what the log shows to one operator: the members, the shapes of their books, and when they sent them. **Seven stolen backups show no more than one.** The rest is sealed, and is on every disk too.
But a backup outlasts retention and a change of key. Whoever has both a backup and a firm's old key, or three seats' old seeds, reads that firm's books and statements in it, as with an old disk. So operators should still encrypt it.

## What firms' programs do

1. They learn of the restoration as of any amendment, and tell once which books and runs the servers have lost. Today's alarm stays, for servers that were put back without one.
2. They fetch the kept statements that they lack. **Statements of runs in the gap stay in force** and in the folder, whereas today's `accept_restore` forgets them.
3. They send their newest book again, less all setoffs that they know, and with its old end. It accounts for the gap's last number. Servers take no book that does not, so a liar cannot replay one, and a program that cannot know of the restore cannot send.
   The salt already covers a book's contents, so a sequence number that is used again gives other seeds.
4. A folder does that by itself only if its book is at least as new as the point's, still stands, and no other computer has been seen to send. Otherwise it waits for new files, as after a theft, since a lost book may have had withdrawals.
5. A firm that missed a run in the gap imports its partners' [notices](../docs/notices.md). Those verify under the keys of their time, and each line is booked once, by run and reference.

**Nothing is booked twice.** If both firms know a lost setoff, both have subtracted it. If one does, their amounts differ, and the invoice is not confirmed until the other has the notice. If neither does, neither has booked it, and no server will ever give it out.

## What is lost

- **A run in the gap is no longer all or nothing.** If two partners both missed it, their line is gone, while their lines with others stand. Their setoffs then do not add up to zero. Each can work out its difference from notices, and the cooperative must settle it by hand. No design can bring back what no copy has.
- Books of firms that do not come back, audits that were not fetched, and the escrow: a firm that loses its key later cannot read its books from before the restore.
- Notices of a kept statement that is first fetched afterwards, unless five servers get their roots back.
- Enrolments, **replaced keys**, suspensions and changes of the calendar since the point. So a stolen key works again. Operators must keep what they sign, and `charter restore` should take those files into the first state, before any firm is answered.
- An amendment that none of the five knows of. Firms that know it refuse the restoration, and can show their charter for a second one.

## Options that we reject

| Option | Why not |
|---|---|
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

## The work, in order

| Step | Files | Tests |
|---|---|---|
| 1. Points | `consensus/src/log/{snapshot,follow,messages}.rs`, a new `point.rs` there; `Machine::end_block` says when one is due | In the simulator: each publication gets one point, beside two liars, slow disks and restarts. Four signatures are refused. |
| 2. `server backup` | new `server/src/process/backup.rs`; `process/dir.rs`; `runner/src/{artifact,root_store}.rs`; `bin/gridlock/src/server/mod.rs` | Under load, across a publication and a refresh, and killed at each write. No dealt seed is anywhere in the folder, searched for as in `cooperative/secrets.rs`. |
| 3. The gap and the first state | `protocol/src/{amendment,api}.rs` and its vectors; `rules/src/state/{calendar,firm,refresh,admission,roster,amendments}.rs`, a new `restoration.rs` there | No close before its minute. Retention, the archive and a refresh across a gap. No seedless book in a roster. A restore is not counted as a replacement. |
| 4. Seedless books | `server/src/books/{scrub,repair,reconcile}.rs`, `runner/src/{file_sync,attesting}.rs` | A server says `serving` without their seeds, and with some of them lost. |
| 5. `server restore`, `charter restore` | new `server/src/process/restore.rs`; `consensus/src/log/{epoch.rs,simplex/keys.rs,rollback/mod.rs}`; `bin/gridlock/src/charter/proposal.rs` | Each row of the table of liars. Two restores from the same copies. Two servers that survive with the old log. |
| 6. Firms | `client/src/firm/{restore,charter,send,fetch,notices}.rs`, `watch` and the page | `scenes/restores.rs`: both, one and neither of two partners saw the lost run. A withdrawal in a lost book. A second computer. |
| 7. The drill | a guide in `docs/`, the threat model, `testing/promises` | A test follows the guide under load, with copies of five ages on both sides of a refresh. The checker of histories finds no second result, and nothing settled twice. |

Steps 1 and 2 are of no use alone. Each new message needs a bound and a fuzz target.

**What a review should try first.** Code that walks or subtracts run numbers, here and in the connectors, which would take 30 million steps over a gap: `Known::has_not_reached` is one. Whether a statement after a refresh can be served with no file of that refresh.
Whether enactments later than the point can always be applied to its state, since a lower limit may not fit the older quotas. And whether a folder can tell well enough that it is its firm's only one.
