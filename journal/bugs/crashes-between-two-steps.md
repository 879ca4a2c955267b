# A crash between two steps could lose a run's file later, or stop a server at every start

**How it showed.** We found both by reading, and showed them in unit tests.

- A server that was killed just after it had given a run's file its name found that file at its next start, and could attest to it. A power cut could then still take the name.
- A server that was killed while it erased `data/set-aside` could not set the next damaged store aside, and so stopped at every start.

**The cause.** The folders of blobs and seeds were synced only by whoever renamed a file into them. And a store that is set aside was numbered by the count of those before it, which may be the number of one that is left.

**The fix.** A start syncs both folders. A number that is taken is passed over.

**The tests.** `files_that_a_killed_process_had_just_renamed_survive_a_power_cut_after_the_next_start` and `a_store_is_set_aside_although_an_earlier_erasure_was_cut_short`.
