# A server ran on without a listener, and a disk error at its start was a panic

**Found** by a model that reviewed aeb6ae80, and by one that tested it against its libraries.

**How it showed.** If the folder of votes could not be locked or synced, the server exited with 101, not 1. The rest was found by reading: both listeners, the monitor and four further tasks were not supervised,
and a listener never looked at its accepting thread again. Nor would anybody have noticed a panic while a snapshot was stored.

**Cause.** They were spawned beside `Node::supervise`, and the library's runtime reports its errors by panicking.

**Fix.** Each lasting task is now supervised, and its end stops the server. Those that may end stop it if they panic (`Halt::on_panic_of`). A listener returns when its thread has ended. So too, the server stops when the runner has given up one of its threads.
`run_on_threads` turns a panic into an error. A panic in the handling of one request still ends only that request, or one bad request could stop all seven.

We first counted the record of nights among the lasting tasks. But it ends on purpose beside a later release's file, and the test of that then hung.

A model that checked this found that the runner's count of panics never fell, so five in a year would have stopped a server. Ten minutes of work now end a row of them.

**Cost.** None.

**Tests.** `a_server_whose_journal_of_votes_cannot_be_locked_exits_with_1`, `the_death_of_an_accepting_thread_is_noticed`, `a_server_stops_when_a_thread_of_its_runner_keeps_panicking` and `panics_that_are_far_apart_do_not_add_up`. No way is known to make the other tasks die, so no test does.
