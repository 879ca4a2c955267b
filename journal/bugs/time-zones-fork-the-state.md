# A release with newer time zones forked the state, and nothing noticed

**How it showed.** Three servers were upgraded from a build that differed only in its database of time zones. They replayed the log to another cutoff than the other four. No book could be saved, and all seven said `serving`.

**The cause.** The charter named its zone, and the replicated state looked the name up in the database that was compiled in. No server ever compared its state with another's.

**The fix.** The charter holds the zone's rule, as a POSIX `TZ` string, and its check refuses a name. `charter assemble` and `charter amend` write the rule for a name. They cannot for a zone whose clocks change by no such rule,
whose operators must write an offset and amend it.

And each server logs a hash of its state as a run closes (`crates/server/src/fingerprints.rs`). A server stops if four others log another hash for that run, or a hash for a run that it has not closed.
So a difference shows at the next close that four servers agree on, and not sooner.

**The tests.** `no_cutoff_depends_on_what_a_release_knows_of_a_zones_name` in `crates/protocol/src/schedule.rs`, and the simulator's `a_server_whose_state_differs_from_its_peers_stops`.

**Found in review.** A false hash counted until its seat logged another, at the next close. So two liars who had been put right or replaced, and two later ones, could stop every honest server.
A readmission now takes it back: `the_lies_of_servers_that_have_started_again_since_stop_nobody`.
