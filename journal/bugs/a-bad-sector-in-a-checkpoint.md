# A bad sector in a checkpoint kept its server out of the run

**How it showed.** Found by a review of the stores, by reading, and shown in a unit test. A server that could not read a file of the last checkpoint still counted it as held. It tried to get ready again and again, and never asked a peer for the file.
With two other servers down, the run would have waited for one of them. Likewise a result with a bad sector failed a firm's request until the next scrub.

**The cause.** Only the scrub took note of a read that failed, and the scrub waits for the run to end.

**The fix.** Every reader does. [As before](a-failed-read-erased-a-result.md), the file stays, and is given to peers, until a good copy replaces it.

**The test.** `any_reader_that_meets_a_bad_sector_has_the_blob_fetched_again`.
