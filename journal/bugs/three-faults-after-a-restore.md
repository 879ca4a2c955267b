# Three faults of the servers after a restore

**Found by** a model, testing 63808975.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A signer that was booted from a disk from before the restore voted at once, having forgotten its votes. | Counters begin again at a restore, so its old one was beyond the peers'. | A vote log whose floor is from before the last restoration counts as missing. | The guide's drill |
| No run of the restored cooperative was published. | The restore dropped an ended book, so the statement for which that accounted was to be archived, and it was erased. | The first state drops the book of that statement too. | `no_run_after_a_restoration_wants_a_statement_that_is_erased` |
| No stolen key could be replaced, and no firm suspended. | The restore kept a lowered limit and lost the cuts of quotas, and every record had to fit. | A record that asks for no more is taken. | `a_key_can_be_replaced_although_a_restoration_has_lost_…` |

A refresh can drop such an ended book too. Mending that changes what old entries mean, so it needs a new version, and is still open.

**Cost.** A server that has survived and has not signed must be readmitted by five. The third fix has no version: in a cooperative that is overbooked in this way, servers of 63808975 refuse such a record, and the smaller side stops as having another state. So upgrade all seven first.
