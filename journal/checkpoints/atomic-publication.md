# Atomic publication

**The problem.** Every firm can fetch its result or none can; a run has one result; and a firm must get the true one
although two servers lie and two more may be out of its reach.

| Option | Why not |
|---|---|
| Each server sends the firm its share | Five answers with two lies among them cannot be decoded, and nothing stops members from answering before the others have finished. |
| Mask each slice with the firm's seeds, and log the root | One server is enough. But a member has the slices before the log does, and can leak a result that is then never committed. |
| **The same, with a release pad whose seeds come out after the commit** | Chosen. |

## How the pad's seeds come out

Each server holds 15 of the 21, and a firm must be able to rely on one server. So servers must pool them.

We could have servers ask each other once they see the commit. Then "published" is a state that each server reaches in
its own time, by a second protocol, and a server with an empty disk must repeat it. Instead **they go in the log**,
with each server's signature, and the entry that completes five signatures and 21 seeds publishes. It costs one more
commit. In return publication is a fact of the log, recovery gets it for free, and firms check five plain signatures
and know nothing of the consensus library.

A server signs only with the whole result on its disk, so a published run is held by three honest servers.

The members' votes for the result are not the certificate. All five can vote and the committee still be struck first.
The next would seal the same statements under other masks, and two signed roots for one run look like a fork.

**What remains.** Between the commit that fixes the result and the one that publishes it, a liar who has seen the seeds
on their way can read a friendly firm its slice. If the network splits just then, that firm is ahead for as long as the
split lasts. The result can no longer change. We see no way to close this, since somebody must be first to hold the
last seed.

## Masks

A standing book's seeds mask a new statement every night, and perhaps in several attempts. The label of that mask holds
the attempt's id, which holds the run and five fresh nonces. Release and audit seeds are dealt by the attempt that uses
them, and those of a failed attempt are erased unrevealed.

## At full scale

400,000 firms of 64 slots, without the circuit, on 8 threads of a crowded machine (`crates/runner/src/scale.rs`):

| | |
|---|---|
| Shares of the input, from books in memory | 3.0 s |
| Shares of both masks of every slice | 2.2 s |
| Leaves, tree, and all of it synced | 1.6 s |
| Opening the result to serve it | 0.12 s |
| Reading and checking every slice, with its path | 0.39 s |

The index stores each leaf, so opening a result reads 30 MB and not 400, and each slice is checked as it is served.
