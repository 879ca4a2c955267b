# A server over a second away never fetched a skipped view

**Found** by a model that tested aeb6ae80 against its libraries' documents.

**How it showed.** Two servers' turns were skipped, a third died, and one of the two came back at a round trip of 1.1 s. Five honest servers were up, and saved no book in 500 s.

**Cause.** Peers repeat only the last view's certificate, so it had to ask for the one before. The library gave each such request a fixed second, and dropped later answers.

**Fix.** Such a request gets as long as a view does, and a second at least (`log/simplex/view_timer.rs`). That timeout is measured, and grows while views fail. The library's own is fixed at its start,
so it is given a day, on a clock that ends such a wait early. Restarting the library with a longer one would have lost the votes under way. [Other deadlines](../log/deadlines.md) had the same fault: at a round trip above 3 s no probe succeeded.

That scene now saves a book in 40 s (one run, dev profile).

**Cost.** Asking a dead peer costs a view's timeout. The library charges the whole day to the score of a peer that has timed out, so it prefers the others for longer.

**Tests.** `a_far_server_fetches_a_view_that_was_skipped_without_it` and `a_server_comes_back_at_a_round_trip_of_four_seconds`, in the simulator.
