# A request for a refresh was confirmed and dropped

**How it showed.** Found by two reviews, of the core and of the operator's tools, on real servers at `15c3f5e`. A scheduled refresh was published while a request for one was being signed. The last signer was told "Done", and no refresh followed, so newer books kept their seeds.

**Cause.** A request names the last refresh before it. Servers confirmed one that named an older refresh, as if it were a repetition.

**Fix.** They refuse it as lapsed, and operators' tools do not sign it. A true repetition that comes after its own refresh is refused too.

**Test.** `a_request_that_another_refresh_has_overtaken_is_refused`.
