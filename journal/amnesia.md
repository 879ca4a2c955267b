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

We considered reserving views in blocks, to save that sync. But a rollback within the block would go unseen, and the sync
did not show in the 72 ms that a receipt takes.

Such a server follows the log, and submits a readmission with a fresh nonce. The view that commits it cannot have ended
before the server went down, so all forgotten votes are for that view or earlier ones. It then votes only in later ones.

**Every start is a readmission**, also with a good disk; that server just votes meanwhile. This costs one entry, and buys a
simple fact: a server that has applied its own readmission has applied all that was committed before it started. Only then
does it compare its books with the ledger, erase anything, or answer firms. So a store that silently lost its tail is
repaired like any other, with no need to detect it.

**The library's journal of votes is trusted as little as possible.** It matters only for views that are still open. At a
start we give the others two seconds to finish those, and if they do, we delete it unread. So a damaged journal matters
only when the log cannot move without this very server.

## What is left

A rollback is missed if none of the peers that answer saw a later vote, or if it goes back less than a view. Closing that
needs a counter in hardware. Such a server counts as one of the two faulty ones until those views end.

With the check taken out, 10 of 40 simulated storms fail, the first with an honest server voting for two blocks in one view.
