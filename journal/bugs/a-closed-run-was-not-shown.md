# In an outage, a closed run was not shown

**Fixed.** Found by a review of the clients, on real servers at `640f95c`.

**How it showed.** All servers restarted during a run, and only four were back on the next day. The page named no run that was being cleared, and said that a bill had dropped out "and is not set off". It was in that run, and was set off when a fifth server came back.

**Cause.** A run was shown only once three servers had begun it. The sentence went by today's date alone.

**Fix.** A run is shown from its close until it is published or abandoned. The sentence says that a run with an earlier cutoff can still set the bill off.

**The test** is `a_run_that_has_closed_is_shown_before_any_server_begins_it`.
