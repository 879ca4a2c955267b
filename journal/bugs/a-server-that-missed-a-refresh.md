# A server that missed a refresh completes the old seeds

**Open. For a disk that is switched off we know a fix, and have not built it.**

**How it shows.** Two servers are broken into. The seeds are refreshed while a third is down. Its disk, taken after the refresh, has the one seed of each older book that the first two lacked.
And three who kept copies of a book's first seeds can read all its statements, later ones too.

**The cause.** A server that is down cannot erase anything, and a refresh that waited for all seven could be stopped by one. The second part takes three servers of one time, against which nothing holds.

**What was tried.** [A refresh counts only once all seven have erased](../../docs/refresh.md#what-it-protects), and `gridlock status` says when that is.

**Sealing the disk.** We had argued that no fix exists. That holds for a server which is only paused or cut off, since it has the seeds in its memory. But a server could keep the seeds on its disk under a key that it gets back from *t* of its six peers at each start.
We enumerated every choice of five holders, of two that are broken into before, of two others that miss the refresh and are seized, and of two machines that are lost with their keys before all restart:

| The key's shares go | *t* | Seizures that open a book, of 2,100 | Losses that lose it, of 441 |
|---|---|---|---|
| nowhere, as today | 0 | 1,890 | 0 |
| to the peers that are up | 2 | 1,890 | 0 |
| | 3 | 630 | 210 |
| | 4 | 0 | 420 |
| onto its own disk, each under one peer's public key | 3 | 1,890 | 0 |
| | **4** | **0** | **0** |

Our first guess, shares that peers hold and erase at a refresh, cannot keep both promises. Only the last row does, if peers also refuse a key from before their last refresh. It would make old backups harmless too.

But with it, three lost machines and one restart lose *every* book, where today any three disks keep a book that they have. It also needs a protocol at each start, a new form of both stores of seeds, and new shares whenever an operator is replaced.
A mistake there would lose saved books after any power cut, and this bug takes three servers. So no code was written.

**The test** is `two_disks_from_before_a_refresh_and_one_from_after_open_nothing` in `bin/gridlock/tests/cooperative/no_fix.rs`, which is expected to fail.
