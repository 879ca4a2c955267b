# A statement that was first fetched after a refresh had no notice

**Fixed, but for lost disks.**

**How it showed.** The firm got the notice of a later run, which says that "at least" so much was set off before. If its book had ended, or it had had to `recover`, it got none. Nor was an archived statement ever attested.

**Cause.** A server attested its shares of a statement when it was asked, and a refresh erases the seeds that give them.

| Option | |
|---|---|
| The firm hands each server its old seeds | That undoes the refresh for that book, and tells the servers who wants a notice. |
| Seal all kept statements and their books again | Up to 35 times the slots that a refresh seals now. |
| Keep a shared fingerprint of each statement, and check the firm's fresh shares against it | A second protocol, run at each request. |
| Make every root at the refresh | Up to 12 million trees would hold the erasure back. This is why we had given up. |
| **Make each night's roots after that night** | The same work that servers do anyway when every firm fetches, and 40 bytes a statement. |

**Fix.** A thread stores each published run's roots in one file, and drops a row when its statement goes. Before a server signs the publication of a refresh, it stores what is missing. If that fails it signs all the same,
since a fixed result must be published. It signs a root only when asked, under the epoch then in force, so a firm can also have a statement attested again after an operator is replaced.

**Why it is safe.** A root is the value that the server would have signed before the refresh, so the argument for soundness is unchanged. Each leaf is salted by all 15 of the server's old seeds. Whoever holds two other servers' old seeds lacks one of those,
so the root lets them test no guess. A rotten root is a hash of nothing that anybody knows, and the firm rejects its signature.

**Still open.** No peer has a server's roots. If three servers lose their disks or their operators after the refresh, or were down from the run until then, a firm that comes late gets the later notice as before.
Peers could keep each other's files under the author's signature, at seven times the disk. That is not built. Statements that f74d5809 refreshed have no roots at all.

**Tests.** `a_statement_that_is_first_fetched_or_recovered_after_refreshes_has_its_own_notice`, `a_statement_that_outlives_its_run_has_a_notice` and `a_statement_has_its_own_notice_after_a_signer_is_replaced`.
Expected to fail: `a_statement_has_its_own_notice_after_a_refresh_and_three_new_disks`.
