# Secrets are stored as a public blob and 21 seeds

4 January 2027.

**The problem.** Seven servers must hold shares of every book, checkpoint and result. A firm may deal shares that do not fit together, and a server that loses its disk needs its own back.

**What we chose, and why.** A secret is masked under 21 seeds, one for each pair of servers, which the five outside that pair hold. Any five derive Shamir shares without a message: 400,000 books took under 3 core-seconds.
No dealer can lie, and a lost disk is a download. A server stores the blob, and 1,152 bytes of seeds and commitments. The price is that privacy at rest relies on AES.

| What lost | Why |
|---|---|
| Plain Shamir shares | Three times the size, a check of every dealer, and a protocol for each lost disk |
| Verifiable sharing | Group operations for each element, and the same protocol |
| Replicated shares in full | Fifteen times the size |
| [A refresh](refreshing-the-seeds.md) that seals all 35 kept runs again | 33 GB, where the open run's slots and the escrows have 1.3 |
| [Backups](backups-without-seeds.md) that hold seeds | Each copy would count for ever as a server that was broken into. |

**Today** it stands, with [refreshes](../../docs/refresh.md) and [backups](../../docs/back-up-and-restore.md). Three servers' seeds from between two refreshes still open everything.

## The trials

- [Sealed values: a public blob and 21 seeds](sealed-values.md)
- [One way out for seeds](one-way-out-for-seeds.md)
- [Refreshing the seeds](refreshing-the-seeds.md)
- [Backups without seeds](backups-without-seeds.md)
- [A restore of all servers gave a run two results, and no firm was warned](a-restore-of-all-servers.md)
