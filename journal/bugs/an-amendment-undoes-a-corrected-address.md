# An amendment undoes an address that was corrected only in a copy

**Fixed.** Found by a review of the operator's tools, on real servers. [Signers have been shown it since](three-things-operators-were-not-told.md), which is no fix.

**How it shows.** Operators correct a wrong address in their own copies of the charter, and do not enact that. Five then sign an amendment of something else, made from a copy without the correction.
Every copy gets the wrong address back, and the servers restart with it. That server is cut off until the address is corrected again. No book or result is lost.

**Cause.** An amendment holds all terms, and `Charter::follow` takes them whole.

**What was tried.** We let `follow` keep a copy's own entry for an operator wherever the amendment repeats the one that was last enacted. That worked from the second amendment on.
It cannot work for the first, since a founding charter's addresses are no part of its id, and a copy does not say which it had at first.
It would also let a false address in a copy outlast every amendment that confirms the true one, where now any amendment puts it right. So we undid it.

**Fix.** We took it up again. `follow` merges three ways: each name, address and the list of `urls` comes from the amendment if that changes it, and otherwise from the copy.
An unamended copy notes its addresses as founded in its last line, which gives the first amendment its base. That is a comment, since f74d5809 refuses unknown keys, and takes a `[history]` beside edited limits for a forgery.
A false address does now outlast amendments, but only in the copy of whoever wrote it, and keys are pinned, so it costs only a connection.

**What is left.** An unamended copy from f74d5809 has no such line. `charter update`, which the guide has always put before a correction, adds it.

**Tests.** `an_amendment_keeps_an_address_that_was_corrected_in_a_copy_unless_it_changes_that_one`, and on real servers `addresses_that_were_corrected_in_every_copy_outlast_an_amendment_without_them`.
