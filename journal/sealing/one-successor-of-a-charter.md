# One successor of a charter, also across a restore

10 January 2027. The guide is [back up and restore](../../docs/back-up-and-restore.md), and this replaces a part of [backups without seeds](backups-without-seeds.md).

**The problem.** In 63808975 five operators' signatures *were* a restoration's certificate. But honest operators sign a proposal, drop it, and sign its rival: the guide tells them to. So [a charter got two successors](../bugs/a-dropped-restore-forked-the-charter.md), with two liars or with none.
Amendments never had that fault, since servers sign only what the log has fixed.

## The design

1. Operators sign a `RestoreProposal`, under a namespace of its own. It has a *round*, and the restoration. No program takes those signatures for a certificate.
2. Five signatures let the **signers'** servers start the new log, and no others. Such a server runs only the log. It serves no firm, closes no run, lists no snapshot, and erases nothing that was set aside.
3. Once it has applied a final block of that log, it signs the `Enactment`, as after any amendment. Five such signatures are the certificate, and it starts again in full. Everybody else follows that certificate alone.

A certificate has the same bytes as before. So charters that 63808975 has restored still open, that release's servers and firms follow a new restore, and no format needs a new version.

That alone is not enough. Three honest servers can finalise a block with two liars, who then keep the certificate to themselves. The honest ones see a restore that hangs, and sign a rival. So it is consensus, and we take Tendermint's lock (Buchman, Kwon and Milosevic, 2018).
Each operator keeps a *pledge* (`crates/rules/src/pledge.rs`), beside its key, where it outlives `data/`:

| Rule | |
|---|---|
| Rounds rise | It signs only a round beyond its last. So what it has given up or replaced, it never signs again. |
| It starts only what it holds | That is its last signature, until `recover`. Signing sets the earlier data aside, votes and all. |
| A start locks | From then on it signs only proposals that *extend* one with five signatures, of its lock's round or a later one. It does not go back to the old log. A certificate releases it, for this restoration or for a rival. |

Tendermint would propose the locked value again. Ours has a deadline in it, so the next proposal extends it, as in chained HotStuff: the charter gets both restorations, and the later log certifies both.

## The argument

Call a proposal *finished* if five have signed, and *decided* if its log has a final block.

| Claim | Argument |
|---|---|
| Whatever is certified is in a decided proposal. | Three signers of the enactment are honest. Each has applied a block, or taken a snapshot from beyond one, whose state has that restoration. Only servers with the certificate list snapshots. |
| If *P* is decided, three honest operators have started it. | Its first final block has three honest votes, which name its restoration, and that names its round. Only a start puts an honest server under an uncertified charter. |
| Two finished proposals have different rounds. | They share an honest signer. |
| Every finished proposal of a later round extends *P*. | Take the first, *Q*, that does not. One of those three has signed it. It did so after it had started *P*, since it starts only its last signature. Its lock was then *P* or a later finished one, so *Q* extends a finished one whose round is from *P*'s up to its own. That extends *P*, by the choice of *Q*. If a certificate had released the lock, *Q* extends that, and that agrees with *P* by the same induction. |
| So no two rivals are certified. | Both would be in decided proposals, and the later extends the earlier. |
| The old log and a certified restoration exclude each other. | Three honest operators have started, and cannot return. That leaves four voters. |
| A proposal that was given up, replaced or has lapsed is dead. | Liars can finish it at any time. But it needs three honest operators who signed it in time, have neither recovered nor signed another, and now start it. And they refuse while five servers take part. As the base of another it gives up no run: a signer looks for later points under what it has itself started. |
| Five honest operators can always go on. | The one with the latest lock proposes. Nobody signs a round that is over five minutes ahead of its clock, so after that long its round is the latest too. |

The rule of the clock is unchanged: it rests on when honest operators sign.

**What is assumed.** An operator that has lost its pledge with its disk counts as one of the two faulty. So does one that knows nothing of the last amendment or restore. `restore` therefore asks the running servers and all backups for amendments first.
If no copy that the five can reach has one, the charter forks all the same, and no protocol can help that. Programs then say so: `Charter::compare` answers *forked*.
A proposal that operators signed **under 63808975** and gave up stays a certificate-to-be until the next amendment. The changelog asks for one.

## The model

`testing/models/src/restore.rs` searches five honest operators with real pledges, and three proposals, in nine ways of being rivals or extending each other. A first model with seven proposals, and with each operator's whole past, did not end in minutes. Liars sign, vote for and certify everything, and there is no deadline. It finds the fork if signatures certify, if a start does not lock,
or if an operator starts what it has left.

## The review

Another model attacked the first draft. It played each of these on real servers, but the last.

| Fault | Fix |
|---|---|
| One restoration could be proposed in two rounds. Starts of both added up in one log, while the earlier lock was released, and **two rivals were certified.** We had rejected an option for just this, and our model gave each proposal its own restoration. | A restoration names its round. |
| Liars finished a dropped proposal, and made it the base of a later one. Its gap hid every later backup from the check. | The check goes by the signer's own pledge. |
| A known restoration at the *end* of the list had its deadline checked, while another was installed. | Only a known beginning is skipped. |
| A round could be two days ahead. One operator with that and another with a lock refused each other for as long. | Five minutes. |
| A server that had lost an amendment ran in the old log despite its pledge. | It starts again when it learns that amendment. |
| A base that was certified long ago could release a lock. | It counts as none. |

## What it costs

- One more start of the five servers. With the other two down, they served after 8.4 s, of which that start took 4.
- The other two wait for the certificate, so five *signers* must run. A sixth and a seventh may now sign too. Before, those could not vote until five had readmitted them either.
- Liars who vote and never certify force a second proposal, as those who sign and never vote do.
- If one of the five has started from an older backup than another has, the later runs are lost.
- An operator that has signed with a clock far ahead can sign no other proposal until that time. It counts as faulty, or removes its pledge.
- An operator who has started cannot give up. If the others go back to the old log, its server is out until their next amendment.

## Options that we rejected

| Option | Why not |
|---|---|
| The second round of signatures, and no lock | Our first design. The certificate can be withheld, as above. |
| Lock on signing the enactment, and never sign a rival | Safe, but one such operator and three who have gone on to a rival block each other for good, if the liars keep silent. |
| Sign the enactment again in each round, and release that lock | Its signatures name no round, so they add up across rounds to two certificates. |
| Order rivals by their first runs | A later proposal may rightly have a shorter time for signing. |
| Let `recover` release a lock | Five operators who start and give up in turn can then finalise a block while the old log never stops. |
| Take a restoration from a peer only if four run under it | It helps servers, and leaves firms and the guide's own fork as they are. |
| A new kind of certificate, with a new version | The operators' old signatures must stay valid for charters that were restored, and a restore must work before any amendment can. |
