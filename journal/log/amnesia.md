# Amnesia

Two groups of five share three servers. If two of them lie and the third has forgotten its vote, the log forks. This is not
theory: in a trial of the library, a wiped leader signed two proposals for one view. And a server cannot tell from its own
disk that the disk is old.

| Option | |
|---|---|
| Trust the operator to run `recover` | Fails silently when a virtual machine is rolled back. |
| At every start, sit out until the log has readmitted us | Safe. But when all seven restart, nobody votes, and nobody is ever readmitted. |
| Sit out only if the others have moved on without us | Two die, later a third, then the first returns with a good disk. The log needs it, and it waits for ever. |
| At every start, stay silent up to a view beyond all that peers report | After a power cut all seven are silent in the view that they are stuck in. They cannot even vote to skip it, since any of them may have voted it final. |
| Reserve views in blocks, on the peers | A rollback within the block looks like a power cut. |
| **Sit out only on proof that we have forgotten** | Chosen. The proof is our own signature, so a power cut cannot cause it and no liar can forge it. |

A server that sits out follows the log, and submits a readmission with a fresh nonce. The view that commits it cannot have ended
before the server went down, so all forgotten votes are for that view or earlier ones. It then votes only in later ones.

**Every start is a readmission**, also with a good disk; that server just votes meanwhile. This costs one entry, and buys a
simple fact: a server that has applied its own readmission has applied all that was committed before it started. Only then
does it compare its books, checkpoints and results with the ledger, erase anything, or answer firms. So those are repaired
however old they are, with no need to detect it. Only votes need more.

## Three tries at the proof

1. **Peers keep the last vote that they saw**, and the server the last view that it spoke in. We thought it remote that no
   answering peer has a later vote. The simulator got there within 2,000 seeds: a stalled log, and peers that restart.
2. **Peers also sync a count of starts** (`cd6b28e` is the last with that). It missed a snapshot taken while the server ran.
   We knew, and the simulator took no such snapshots. The first scenario that did showed a server voting both to skip and to finalise view 4.
3. **Peers sync a count of votes, before each vote leaves**, as ROTE does (Matetic et al., 2017). A vote that leaves first may
   reach only the liars, so nothing cheaper will do. This replaced both earlier checks.

A server keeps its votes of the open views in one *record*, whose versions are numbered by a *stamp*. The library's messages, and
the final blocks that it reports, wait in one queue until the record is synced and four peers have synced its stamp. Three things were
found on paper, by asking what a second restore would do:

- Two copies of a disk may bear one stamp and different votes. So a version is written only after the last was witnessed, and the
  first two of a life release nothing. Every vote then leaves under a stamp that no earlier copy has.
- A certificate that the library assembles holds our own vote, so it must wait like the vote.
- The library's own journal may be restored alone. So the record is the authority: if the library signs against it, nothing
  more gets out, and the journal is dropped once the others have finished those views.

The price is a round trip and two syncs for each vote, so twice that for a block.

## What is guaranteed

Four of the six peers have a vote's stamp, so **any three sound peers expose a disk that lacks the vote.** Sound means honest, and not
itself rolled back. A peer that has lost the stamp and been readmitted counts too: it shows a final block that closes that view.

A starting server waits for four reports, and up to 3 s for a fifth. So whatever is put back on its disk, in whole or in part, it never contradicts a vote

- with one other faulty server, whatever the network does;
- with two liars, if three of the four honest peers answer within those 3 s, or one liar keeps silent.

**The gap that is left cannot be closed with seven servers.** Let two honest servers be cut off, and the two liars say that they have seen
nothing. The restored server hears from four peers, two of them honest but left out of the forgotten vote. That is exactly what it hears after a power
cut with two servers dead, when it *must* vote. It takes five faults at once. If the missing peers speak up before the server has caught up
with its old count, it stops. A snapshot that restores *memory* as well is a second process with the same key, and counts as faulty.

## Three disks at once

Then four servers vote, and nobody can be readmitted. We could have let the three vote on the word of the four, or found a new log from a
snapshot that the four sign. But the log needs only *one* more voter, and bears a server that contradicts itself. So
`recover --vote-at-once` lets one of the three vote without a record, once. It is then one faulty server, the other two stay
silent until they are readmitted as usual, and there is still room for a liar. That took twenty lines and no new argument.
