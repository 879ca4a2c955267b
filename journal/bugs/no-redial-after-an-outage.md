# A server never reconnects after an outage

**How it showed.** After a partition of 20 s on links where a dial takes over 150 ms, the log stood still until servers were restarted. And two dead servers whose names got no answer stalled the other five for up to 20 s at a time.

**The cause.** A dial belonged to the call that began it, and ended with that call. A server that waits for witnesses calls every 150 ms, so in the queue of calls each came to the front with 150 ms left.
Each also began a look-up, which cannot be cancelled, and those filled the threads that the journal of votes needs. Three more places had the same mistake.
A call that had spent its time waiting for the dial condemned the new connection as silent. A query that was given up threw away the dial under way. And the runner looked names up without a deadline.

**The fix.** A dial has a task of its own, which later calls join. A connection is condemned only for a silence that it was open for. A process has one look-up under way for each address, on its own thread (`net/src/names.rs`).
If that fails or takes over 300 ms, the last answer stands in, which is safe since keys are pinned.

**The tests.** `a_link_comes_up_although_a_dial_takes_longer_than_any_call_may` and `a_silent_name_is_asked_for_once_and_holds_nobody_beyond_a_deadline` in `crates/net`, and on real processes `a_run_is_published_although_every_name_takes_five_seconds_to_look_up`.
