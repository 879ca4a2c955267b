# A statement that was first fetched after a refresh had no notice

**Fixed, but for three servers that never had the roots.**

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

## Roots that were lost

**Found by** models that reviewed the fix above and read the history of `aeb6ae80`.

**How it showed.** Three disks were replaced one after another, and a firm that came late got no notice of its run. Rot in the file did the same, unseen. And a server that lacked one firm's book stored no root of that run at all.

**Cause.** No peer had a server's roots, they had no checksum, and a run's were made all or not at all.

**Fix.** Each row has a code of 16 bytes under a key that derives from its server's identity. Each server keeps a copy of every peer's rows, and takes its own back from them. It checks its own after each start and publication.
It stores the roots that it can make, and adds the others later. A firm that was refused asks again with its next statement.

| Option | |
|---|---|
| Peers keep a signed file | A file changes whenever a row is added or dropped, and would have to be signed and copied again. One bad bit would cost all of it. |
| A server asks its peers when a firm asks it | Firms could make servers call each other. The copies must still be renewed. |
| Roots in the log | It would also cover replaced operators, but changes what a notice is. |
| **A code in each row** | Rows can be merged from several damaged copies, and dropped one by one. |

**Why it is safe.** Another model reviewed this. It found that a thin link never got a large run's rows, so a call that is cut short now keeps what has come.
- *Soundness.* A server signs only a root that it has just worked out, or whose code shows that its own key once did so for that run and firm. A newcomer takes none of its predecessor's. Peers can only withhold rows.
- *Privacy.* Two servers now see the others' roots. A leaf is salted by all 15 of its server's seeds, and any two other servers lack one of those, before a refresh and after. So a root lets them test no guess. Which firms have statements is public.
- *Liars.* A copy is taken only from its author, with one row for each kept statement. A call has a limit of time, and answering it one of bytes.
- *Half upgraded.* `aeb6ae80` hangs up on the new call, so its roots are not copied until it is upgraded. Its files get their codes at the first start, with whatever rot they had. A server that goes back to it cannot read them, and leaves them alone.

**Cost.** A statement takes 392 bytes of each server's disk where it took 40: 5.5 GB for 35 runs of 400,000 firms. Each server sends and receives 134 MB after such a night. Both are calculated.

**Still open.** A server that was down from a run until the refresh never had its roots, nor has an operator who came after it. If those and the servers that refuse are three, a firm that comes late gets a later notice as before.
Statements that f74d5809 refreshed have no roots at all, and the seeds that would give them are erased.

**Tests.** In `bin/gridlock/tests/cooperative/notices.rs`: `a_statement_that_is_first_fetched_or_recovered_after_refreshes_has_its_own_notice`, `a_statement_that_outlives_its_run_has_a_notice`, `a_missing_book_costs_no_other_firm_its_root`
and those named `a_statement_has_its_own_notice_after_…`. Expected to fail: `a_statement_has_its_own_notice_if_two_servers_missed_its_run_and_a_third_is_down`.
