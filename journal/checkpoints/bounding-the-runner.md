# Bounding what runs cost

**The problem.** A review showed that one small firm could stall everybody's statements, and reasoned that a lying stand-by could pull files without limit. Both
are cases of somebody making a server spend without bound, so we then went through every message, vote and file of a run. [The list](../../crates/runner/README.md)
is the result.

## Statements

A server kept four results open, each with its index and Merkle tree in memory, and 35 on disk. A question about a fifth read a whole index and rebuilt its tree, under one lock.
No attacker was needed: a firm that comes once a week asks for seven runs.

| Option | Memory, for 35 runs of 400,000 firms | Against it |
|---|---|---|
| Keep all open | 2.1 GB, at 150 bytes a firm | It grows with retention, and a restart pays for every tree again. |
| Limit questions about closed results | 240 MB | Honest firms ask the same questions. |
| **Store the tree and rows of one size, and cache nothing** | **None** | 80 more bytes a firm on disk, and some 40 small reads a question |

With 400,000 firms and 35 runs, in the test profile, with the files in the page cache, on a machine crowded by builds (`runner/src/scale.rs`):

| A question holds up those behind it for | Before, on 32 threads | After, on one thread |
|---|---|---|
| About one run | 21 µs | 44 µs |
| About 35 runs in turn | 94 ms | 59 µs |

A cold disk adds up to 40 seeks. We did not measure that.

The old index was checked whole by its hash. Now a damaged tag could mislead the binary search, and the server would tell a firm that it was not in the run. A
search that is misled ends beside the row that misled it, so a checksum on the two rows at the end proves an absence. The path is checked against the root, and the slice
against its leaf, so each file's damage is laid to that file, which is then fetched again.

We first had the next run's input use the same search. That took 2.1 s for 400,000 firms, on the path that the night is timed by. It now loads the tags, 8 bytes a firm.

## Files

| Option | Against it |
|---|---|
| One rate for each peer | A rate that spares the link would keep an honest stand-by minutes behind a checkpoint of 750 MB. |
| One free copy of every file | Two liars could save 35 results for the run: 34 GB, or five minutes of a link. |
| **One free copy of the newest checkpoint or result, and 5 MB/s for the rest** | A server with an empty disk gets 6 GiB at once, and the rest of its old results at 30 MB/s. |

Two liars can so take a tenth of a link, 2 GiB, and two copies of each checkpoint from each member. Two honest stand-bys may happen to take those copies from one member too.

## What the audit found besides

- **A stand-by that was kept behind never erased.** Nothing can be erased while the newest manifest is missing, and the keeper erased only *before* fetching. So it needed a quiet
  moment between two checkpoints, and without one it kept them all. It now erases as soon as a manifest arrives.
- **A peer's handshakes had no limit.** A call gave up its place among the unauthenticated as soon as it had proved its key, so a server could call as fast as we could answer.
- **Every vote, even a void one, copied all 35 published runs.** They are now shared between copies.
