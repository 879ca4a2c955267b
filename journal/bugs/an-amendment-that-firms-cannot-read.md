# An amendment locked out older programs, and they said "try again later"

**Fixed, but for programs that are released.** Found by a model that tested the operators' tools of aeb6ae80.

**How it showed.** The operators set `hides_members`, without any warning. Every command of f74d5809 then failed after 60 s with "too few servers answered". The firm's book stood, and a bill that it had tried to withdraw was set off.

**Cause.** An amendment with a new term is encoded in that term's version. The client took an answer that it could not read for none.

**Fix.** `charter amend` and `sign` warn before the first term of a later version is signed. A client fails with `upgrade_needed` once three servers, and so an honest one, have answered in a later version. That costs nothing.

**What remains.** f74d5809 and aeb6ae80 cannot be changed, so their firms must hear of it from the operators.

The same model found that the auditor's program of f74d5809 reads no audit of a later release, even under version 1. [The guide](../../docs/upgrade.md) now says to upgrade it with the servers. We keep no code for old programs.

**Tests.** `operators_are_warned_of_the_first_term_that_older_programs_cannot_read` and `a_firm_is_told_to_upgrade_if_three_servers_have_an_amendment_that_it_cannot_read`.
