# A proposal that was made during a restart had lapsed at once

**How it showed.** Found by reading the operator's tools. An enrolment that was proposed while all seven servers restarted, as they do after an amendment, got run 7 as its last. In an older cooperative it had lapsed already. Operators still signed it, and only the last of them was told.

**Cause.** Founders may propose before any server runs, so silence was at once taken to mean that the first run was open. Signers checked only that a proposal does not hold for too long.

**Fix.** The proposer waits 30 s for the servers before it assumes the first run, with a warning. Nobody signs a proposal that three servers say has lapsed.

**Test.** `suspension::a_proposal_waits_for_servers_that_restart_…` in `bin/gridlock/tests/cooperative`.
