# One listener

**The problem.** The run port had a flood-proof listener of its own, with eight threads, its own polling, and other rules than the two other ports: it turned a newcomer away where they push an old call out.

**Now** all three take their calls through `net/src/gate.rs`. For the run port, `hand_over.rs` does the handshake there, waits for the first record, and hands the socket to a thread. The record stays unread, so that a test's tap still hears all of it.
The lines are as many as before, but there is one rule and one loop to get right.

The run port keeps a rule of its own: an address whose calls keep failing is turned away. Firms share addresses, so the public port cannot have that.

**Not done: one fetcher and one scrubber.** Large books and snapshots share `Peers::first_to_give`. The files of runs are streamed on the run port, in the gaps that the circuit leaves on the link, and a runner can work without a log.
Moving them to the peers' queries would need both of those anew.
