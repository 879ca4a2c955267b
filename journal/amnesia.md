# Amnesia

Two groups of five share three servers. If two of them lie and the third has forgotten its vote, the log forks. This is not
theory: in a trial of the library, a wiped leader signed two proposals for one view. And a server cannot tell from its own
disk that the disk is old.

| Option | |
|---|---|
| Trust the operator to run `recover` | Fails silently when a virtual machine is rolled back. |
| At every start, sit out until the log has readmitted us | Safe. But when all seven restart, nobody votes, and nobody is ever readmitted. |
| Sit out only if the others have moved on without us | Two die, later a third, then the first returns with a good disk. The log needs it, and it waits for ever. |
| Abstain up to the highest view that peers report | The same deadlock when all restart in one view, and liars can report anything. |
| **Sit out only on proof that we have forgotten** | Chosen. |

The proof is our own signature. Before anything about a view leaves a server, it syncs that view's number, its *mark*. Peers
keep the last vote that they saw from it, and show it at every start. No mark, or a vote beyond the mark, means an empty or
old disk. A power cut cannot cause that, since the mark is written first, and a liar cannot forge it.

We considered reserving views in blocks, to save that sync. But a rollback within the block would go unseen, and with
the sync a receipt takes only 72 ms.

Such a server follows the log, and submits a readmission with a fresh nonce. The view that commits it cannot have ended
before the server went down, so all forgotten votes are for that view or earlier ones. It then votes only in later ones.

**Every start is a readmission**, also with a good disk; that server just votes meanwhile. This costs one entry, and buys a
simple fact: a server that has applied its own readmission has applied all that was committed before it started. Only then
does it compare its books with the ledger, erase anything, or answer firms. So a store that silently lost its tail is
repaired like any other, with no need to detect it.

**The library's journal of votes is trusted as little as possible.** It matters only for views that are still open. At a
start we give the others two seconds to finish those, and if they do, we delete it unread. So a damaged journal matters
only when the log cannot move without this very server.

## Votes alone were not enough

We had accepted that a rollback is missed if no peer that answers saw a forgotten vote, thinking it remote. The simulator got
there within 2,000 seeds: with the log stalled in one view and the peers restarting, an old disk looks current.

ROTE (Matetic et al., 2017) closes this by keeping a counter on the peers, at a round trip for every write. We pay that once for
every *start* instead: a server votes only after four peers have synced its signed count of starts (`log/starts.rs`). Any
copy of the disk is now noticed if the server has started and voted since, whatever the network did.

What is left is a copy taken *while* the server ran and restored at its very next start, such as the snapshot of a virtual
machine. That is noticed only by the votes, so not if no answering peer saw one in a later view. The simulator does not take
such copies. The server then counts as one of the two faulty ones until those views end.

With the check of votes and marks taken out, before there was a count of starts, 10 of 40 simulated storms fail, the first with an honest server voting for two blocks in one view.
