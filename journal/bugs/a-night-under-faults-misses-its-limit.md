# A small night under constant faults missed the check's limit

**How it showed.** The scene `nights-of-trade` of `tools/check-promises` allows a night 240 s, with a fault about every ten seconds. Its first night took 313 s on `4a06697` with the new solver, and missed the limit at `07b5525` and `5314d9f` too.
It never stood still, and its result was right. [The record](../../docs/promise-list.md).

**The cause** was not established at first. Half the time went to faults and to choosing committees, and seven scenes shared four cores of a busy machine.

**Open.** The limit is unchanged. On `159a2bf8`, with 16 scenes on 32 otherwise idle cores, the scene passed once. On `f46d4e0f`, with another seed and three cores to itself, its longest night took 74 s. That points to the crowding, and does not prove it.

**Test.** Only that scene, which needs root and is not part of CI. A test of elapsed time would not fail reliably, so none is marked as expected to fail.

**Again at `8dbce6d`.** With 77 scenes at once on 17 cores, 43 of 80 missed a run's limit. `a-run-under-faults-equals-its-rehearsal` had three cores of its own, and was at 83% and advancing after its 600 s. It took 421 s at `640f95c`.

**At `c01a30e`** that scene was played once more with the same seed, on four cores of its own, and passed. So did all others that have a limit. The servers' logs give these seconds:

| | `640f95c`, seed 6310 | `8dbce6d`, seed 7412 | `c01a30e`, seed 7412 |
|---|---|---|---|
| The night | 421 | 83% in 600 | 481 |
| Committees | 31 | 51 | 38 |
| Work that ended in a checkpoint | 248 | 301 | 263 |
| Of that, until 80% | 208 | 288 | 213 |
| Choosing committees | 113 | 205 | 143 |
| Work that faults undid, and noticing them | 60 | 94 | 75 |
| The median time to seal a checkpoint | 0.010 | 0.015 | 0.010 |

The same work takes as long as at `640f95c`, and choosing a committee 3.6 to 4.0 s in all three. So the code has not become slower. At `8dbce6d` both the work and the sealing took about 40% longer, on three cores of an overloaded machine, and a longer night meets more faults.
The limit is still missed on such cores, so this stays open.

**Fault schedule 7,000,201,** with refreshes, had missed its 300 s for a run at `07b5525`, on overloaded cores. It was played once more at `97ec2dd8`, with `--refresh-every-runs 1 --until-balanced --firms 80`, in the tests' profile and on five cores of its own, and missed them again.
Nothing stood still. Its first night had 117,000 layers and took 131 s, which is 1.1 ms a layer while the same cores saved about 60 books a second. The second did not balance at once, went on to polishes, and was at 76% after 300 s, of which the fault cost 37.
So the cause is now the length of the circuit, which grew when we chose to clear more. No answer in that history was wrong. The limit is unchanged, and the schedule was not played again.

**Again at `807bcaea`.** At a load of about 250, the second night of `nights-of-trade` was [at 90% and advancing](../checks/check-of-the-promises-with-carriers.md#the-night-that-was-late) after its 240 s.

**Again at `b9c0ac9d`,** on [starved cores](../checks/the-last-check-of-the-promises.md#three-nights-were-late). At `c9880de4`, with the same seed and ten jobs on 17 cores, its longest night took 95 s.
