# Two firms that should look alike sent different numbers of bytes

**Open, and not yet shown to be a leak.** Found by the check of the promises, on real servers at `8dbce6d`, with 14 scenes at a time.

**How it showed.** The scene `two-economies-look-alike` compares what servers receive from a firm with setoffs and from one without. The latter sent two servers 87 bytes more. At `640f95c` they were equal. [The record](../docs/promise-list.md).

**The cause** is not established. It looks like one request that was repeated because an answer was slow. The scene has not been played on idle cores since.

**Test.** Only that scene, which CI does not run.
