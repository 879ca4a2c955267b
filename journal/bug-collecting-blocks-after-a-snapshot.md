# A server that fetches a snapshot can stall, or keep blocks that it does not need

**How it showed.** Only by reading the code. A server that collects the blocks after a snapshot stays stuck until its next download if one of them has been pruned, and keeps them on its disk while downloads keep failing.

**The cause.** Both came with [the fix for liars who outrun a snapshot](bug-liars-outrun-a-snapshot.md).

**Open.** No fix was tried, and there is no test yet.
