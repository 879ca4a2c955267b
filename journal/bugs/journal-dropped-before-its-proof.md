# The journal of votes is dropped before the proof that it may be

**How it showed.** By reading, and then in the simulator: at a start, the journal was gone while the vote log on the disk still had open views. We did not play out the hang that follows.

**The cause.** A server drops its journal once it has seen a certificate that its last views are over, and it stored that certificate only afterwards. If a liar alone had shown it, a crash in between left the server waiting for it for ever, and the four other honest ones could not go on.

**The fix.** The certificate is synced as the vote log's floor first.

**The test.** `a_journal_is_dropped_only_when_the_disk_has_the_proof_that_its_views_are_over` in the simulator.
