# A small night under constant faults missed the check's limit

**How it showed.** The scene `nights-of-trade` of `tools/check-promises` allows a night 240 s, with a fault about every ten seconds. Its first night took 313 s on `4a06697` with the new solver, and missed the limit at `07b5525` and `5314d9f` too.
It never stood still, and its result was right. [The record](../docs/promise-list.md).

**The cause** is not established. Half the time went to faults and to choosing committees, and seven scenes shared four cores of a busy machine.

**Open.** The limit is unchanged. On `159a2bf8`, with 16 scenes on 32 otherwise idle cores, the scene passed once. On `f46d4e0f`, with another seed and three cores to itself, its longest night took 74 s. That points to the crowding, and does not prove it.

**Test.** Only that scene, which needs root and is not part of CI. A test of elapsed time would not fail reliably, so none is marked as expected to fail.

**Again at `8dbce6d`.** With 77 scenes at once on 17 cores, 43 of 80 missed a run's limit. `a-run-under-faults-equals-its-rehearsal` had three cores of its own, and was at 83% and advancing after its 600 s. It took 421 s at `640f95c`. Whether the crowding or a fix in between is the cause is not known.
