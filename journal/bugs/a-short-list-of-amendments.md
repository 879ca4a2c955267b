# A short list of amendments was taken for the whole

**How it showed.** By reading the code. An operator's command could go on with a stale charter, and be refused, if three servers had enacted an amendment but did not yet hold its certificate.

**The cause.** A server hands over the enactments whose certificates it holds. Only an empty answer is its word that there are no more, and the client took any answer that was not full for that.

**The fix.** The client asks again until an answer adds nothing. `charter amend` and `charter update` wait for three such answers, and five servers have enacted whatever has a certificate.

**The test** is `a_short_list_of_amendments_is_not_taken_for_the_whole`, in `crates/client/tests/client/quorums.rs`.
