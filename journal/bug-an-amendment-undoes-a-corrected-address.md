# An amendment undoes an address that was corrected only in a copy

**Open.** Found by a tester of the operator's tools, on real servers. [Signers have been shown it since](bug-three-things-operators-were-not-told.md), which is no fix.

**How it shows.** Operators correct a wrong address in their own copies of the charter, and do not enact that. Five then sign an amendment of something else, made from a copy without the correction.
Every copy gets the wrong address back, and the servers restart with it. That server is cut off until the address is corrected again. No book or result is lost.

**Cause.** An amendment holds all terms, and `Charter::follow` takes them whole.

**What was tried.** We let `follow` keep a copy's own entry for an operator wherever the amendment repeats the one that was last enacted. That worked from the second amendment on.
It cannot work for the first, since a founding charter's addresses are no part of its id, and a copy does not say which it had at first.
It would also let a false address in a copy outlast every amendment that confirms the true one, where now any amendment puts it right. So we undid it.

**What to do.** [Enact a correction](../docs/amend-the-charter.md#move-a-server) before anything else is amended, and look at a proposal with the copy that your server uses.

**Test.** `an_amendment_of_something_else_keeps_an_address_that_was_corrected_in_a_copy` is expected to fail.
