# A proposal that had lapsed was signed if the servers were slow

**How it showed.** Found by a review of [the fix for lapsed proposals](a-proposal-had-lapsed-at-once.md), whose test could have failed so on a crowded machine. We showed it by freezing five servers. The signature did no harm, since the servers refuse such a proposal.

**The cause.** The signer gave the servers 3 s, and took silence to mean that they had not been founded yet.

**The fix.** If fewer than five answer and any has timed out, it asks again and waits up to 30 s. Servers that refuse the connection are not waited for.

**The test.** `suspension::a_signer_waits_for_slow_servers_to_say_that_a_proposal_has_lapsed`.
