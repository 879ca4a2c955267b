# Connections that had said nothing reached the workers

**How it showed.** Found while testing [another fix](saves-blocked-a-shared-connection.md). On crowded cores,
`connections_are_accepted_and_pushed_out_while_the_workers_are_busy` failed in about one run of 150, with that fix and without it.

**Cause.** The listener's own thread is to keep a connection until its first byte has come, so that it can close it however busy the workers are. It waited
for the socket to be *readable*, which the runtime assumes of every socket that it has just accepted. The connection then went to the workers, and stayed open until they
had time. The test passed only if its second connection was accepted before that.

**Fix.** The thread peeks at the first byte (`net/src/listener.rs`). The old test then passed 6,954 times of 6,954.

**Test.** `a_connection_that_has_said_nothing_is_kept_from_the_workers` in `crates/net/tests/calls.rs` pauses between the two connections, and fails without the fix.
