# A lost book stopped every refresh, even after it was replaced

**Fixed under version 4, in part.** Found by a model that listed the known bugs.

**How it showed.** [Three lost disks](more-than-two-faults.md) took a book. The operators abandoned its run, and the firm sent another. No run with a refresh could end until the old book's retention was over, and so no operator could be replaced.

**Cause.** A refresh seals every kept book again, and a book was kept although all its runs were abandoned.

**Fix.** As a run with a refresh begins, the state drops every replaced book whose runs were all abandoned.

## The argument

A second model has reviewed it.

*Nothing needs such a book.* It has no statement, and no catch-up reads an abandoned run. A client fetches only its newest book and those that statements name. A book that is replaced before its first run closes has always been dropped.

*No older book comes back.* A book's end is worked out again only while it reaches an undecided run. The dropped book began before the first of those, so the one before it had ended.

*Replicas agree.* It waits for version 4 of the enacted charter, and adds no entry or field. It was first written for version 3, but that was released without it. A server that had the rule would then have parted from one that lacked it, and from its own stored log, which each start applies again. It happens only while no run is in progress, so no roster changes.

*Nothing is revealed,* and the refresh covers no less: the dropped book is erased with its seeds.

**Tests.** `a_refresh_can_do_without_a_lost_book_that_was_replaced` was expected to fail, and passes. `a_refresh_keeps_every_book_that_was_in_a_published_run_or_can_be_in_one` is new. `servers_go_on_without_a_book_…` now ends with a refresh, on real servers.

**Cost.** One more pass over the firms as such a run begins.

**What is left.** A lost book still stops refreshes while it is its firm's newest, or has a kept statement. The log cannot tell those from books whose backup or statement a firm needs, so writing one off would take a new act of five operators. `a_refresh_can_do_without_a_lost_book_whose_firm_stays_away` is expected to fail.
