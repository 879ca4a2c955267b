# Checkpoints

**The problem.** A failure must cost one segment, and five *other* servers must be able to go on, two of which
computed nothing so far.

## What is stored

| Option | Stored for each secret bit | A stand-by or an empty disk needs |
|---|---|---|
| Each member's Shamir shares | 3 bits, different on each server | a resharing protocol, in which liars must be caught |
| **The state under a mask from 21 seeds, as books are** | **1 bit, the same everywhere** | **a download, checked by hash** |

The state comes in named parts, and a part that has not changed keeps its blob. On 600,000 invoices a checkpoint in
the join sealed 37 MB, the next two nothing, and one in the solver 1.8 MB. Sealing those took 1.3 s, no time and
0.14 s on a crowded machine.

## Whose seeds

The plan was one set of seeds for each run: any holder deals one, and the log records its commitment once three
acknowledge. That is 21 small agreements before anything starts, each with a dealer who may be dead or lying. Instead
**each committee deals its own**, in one flight and a comparison. Every seed has at least three holders in any
committee, so the five votes for a checkpoint *are* the three acknowledgements, and a bad dealer is one more way for a
committee to fail. As a bonus no mask can be used in two attempts, whatever is replayed. The price is that a manifest
may name the seeds of several attempts.

## When

Members have different clocks, so after each step they vote, and three wishes end the segment. A liar can split that
vote, so they then compare conclusions. We first sent each conclusion along with the next wish, to save a flight. That
made every segment one step longer, and where steps are long we saw 22 s between checkpoints meant to be 4.4 s apart. A
flight for each step is nothing beside the hundreds inside it.

Segments last √slots / 250 seconds, from 0.5 to 20: both the loss in a failure and the cost of sealing grow with the job.
After a strike they are [shorter at first](../committees/committees-and-strikes.md#ordering-the-list).

Only sealing stops the circuit. Hashing, syncing and the log's five votes happen beside the next segment. That is safe
because work ahead of a checkpoint that never commits is dropped like any other, and what it opened was safe to open.
No new checkpoint is wished for until the last has committed, so memory holds one.

So the 36 s that checkpoints took at full scale were all verifying and opening, 10 s of it the first, of 750 MB. We left that. To open beside
the next step would not save the bytes, and the links are the limit. To skip the join's large checkpoints would save perhaps 20 s, and let one failure
cost three minutes.

## One rule for the disk

Fetch what the log refers to, and erase the rest. We expected separate code for stand-bys, recovery, erasure and
retention, and needed none. Damage is found on reading, the file is removed, and the same rule brings it back. Stand-bys
copy eagerly although three honest members hold everything, because then a takeover waits for no download.

**A bug in that rule, found by review.** A member's files were shielded by a pin in memory until the log named them. But a
vote outlives the process that cast it: after a power loss all five erased a result whose votes were still on their way,
the votes then fixed it, and the run could never be published. A test now holds those votes back across a restart. A
server erases nothing until it has seen the end of any attempt that it sat in before it started.

## Not done

A new committee derives its routes afresh, even if the same five sat before: after a failed check their keys must go
anyway, and after a swap the five differ.
