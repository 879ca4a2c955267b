# A server that missed a refresh completes the old seeds

**Open, and argued to have no fix.**

**How it shows.** Two servers are broken into. The seeds are refreshed while a third is down. Its disk, taken after the refresh, has the one seed of each older book that the first two lacked.
And three who kept copies of a book's first seeds can read all its statements, later ones too.

**The cause.** A server that is down cannot erase anything, and a refresh that waited for all seven could be stopped by one. The second part takes three servers of one time, against which nothing holds.

**What was tried.** [A refresh counts only once all seven have erased](../docs/refresh.md#what-it-protects), and `gridlock status` says when that is.

**The test** is `two_disks_from_before_a_refresh_and_one_from_after_open_nothing` in `bin/gridlock/tests/cooperative/no_fix.rs`, which is expected to fail.
