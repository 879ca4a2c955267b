# A failed read passed for damage, or for a counter that was never stored

**How it showed.** We found both by reading, and showed them in the simulator with a disk whose reads fail. One failed read of a snapshot at a start had the log's store set aside, so the server lost its votes
and had to be readmitted. And a server that could not read a peer's rollback counter told that peer that it had none, which is what a liar would say to cover up an old disk.

**The cause.** Both errors were turned into "not there".

**The fix.** The first is passed on: the server stops, and starts again with its store. The counters are read once, at the start, where an error stops the server too.

**The tests.** `testing/simulator/src/bad_reads.rs`. One fails each read of a start in turn.
