# One listener

**The problem.** The run port had a flood-proof listener of its own, with eight threads, its own polling, and other rules than the two other ports: it turned a newcomer away where they push an old call out.

**Now** all three take their calls through `net/src/gate.rs`. For the run port, `hand_over.rs` does the handshake there, waits for the first record, and hands the socket to a thread. The record stays unread, so that a test's tap still hears all of it.
The lines are as many as before, but there is one rule and one loop to get right.

The run port keeps a rule of its own: an address whose calls keep failing is turned away. Firms share addresses, so the public port cannot have that.

**Not done: one fetcher and one scrubber.** Large books and snapshots share `Peers::first_to_give`. The files of runs are streamed on the run port, in the gaps that the circuit leaves on the link, and a runner can work without a log.
Moving them to the peers' queries would need both of those anew.

We looked again for a part that could be shared and would delete more than it adds, and found none.

| | Books and snapshots | Files of runs |
|---|---|---|
| Runs as | Tasks | Threads |
| Asks for | Batches of up to 1,024 books, or single pieces | One file, as a stream |
| A slow peer | Is waited for, up to its limit | Is raced by two more while a run waits |
| The scrub | Compares ranges of keys with the state, and reads books at a bounded rate after a start | Hashes each blob weekly while no run is on, in 13 lines |

They have five lines in common, which sort the peers by how long each has kept us waiting, and both already piece seeds together with `custody::Repair`. Snapshots have no scrub: a piece is checked whenever it is read.
