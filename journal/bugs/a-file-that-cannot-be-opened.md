# A run's file that could not be opened was never fetched again

**How it showed.** Found by a review of [the fix for bad sectors](a-bad-sector-in-a-checkpoint.md), by reading, and shown in a unit test. A file that is listed with the right length but cannot be opened, such as one that root has put back
with its own rights, still counted as held. Its server could not get ready for the run or give out the statements, and asked no peer.

**The cause.** Only a failed read was noted.

**The fix.** So is a failed `open`, unless the file is merely missing or the process is short of descriptors or memory. Callers can bring that about, and a download would not help. Nor is a peer's request for a file noted.

**The test.** `a_blob_that_cannot_be_opened_is_fetched_again`.
