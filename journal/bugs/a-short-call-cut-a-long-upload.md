# A short call that timed out cut off a long upload

**How it showed.** Found by a review of the core, on real servers at `640f95c`. With one server down, a firm with 20,000 invoices and 400 kB/s to each
server could not save. It made 13 connections to each, and gave up after 92 s. With all seven up it took 9 s, but one lost connection could set it off too.

**Cause.** A link gives up its connection when a call times out with nothing heard, in case the other machine has vanished. But a server is just as silent
while it reads a long request. Each failure of the absent server began a search for amendments, whose request waited behind the book, timed out
after 3 s, and ended the upload. That began the next search.

Looking for the same mistake showed it between servers. Every message had 4 s, whatever its length, and an entry of the log can have 1.5 MiB. So below about
400 kB/s to a peer (calculated), the longest entries would be cut off each time that they were sent, with the votes behind them. Queries were not affected, since one that is
given up leaves the connection to those under way.

**Fix.** Only the oldest call that still waits may give up a connection (`net/src/link.rs`). Sparing a connection while any call with a later deadline waits
would not do: between servers there always is one. And a message to a peer gets a further second for each 100 kB (`server/src/process/links.rs`).
The firm above now saves in 10 s, over one connection to each server.

A call's time still includes its wait in the queue. So if more is queued than a link carries in that time, calls time out, and the connection can be made anew. A client now [allows for the large books in that queue](large-books-timed-out-behind-each-other.md).

**Tests.** `a_call_that_times_out_behind_another_leaves_the_connection_alone` in `crates/net/tests/calls.rs`, and
`a_long_message_is_not_cut_off_after_the_time_for_a_short_one` in `links.rs`. Both fail without the fix. They use a listener that keeps silent, and no slow link.
`a_silent_connection_is_given_up_although_later_calls_wait` shows that a dead connection is still noticed.
