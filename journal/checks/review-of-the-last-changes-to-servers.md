# Review of the last changes to servers

A model that wrote none of it read every change to the servers' crates since `3e5e08e9`, as two liars would. It found no wrong result, leak, parted state or panic. Three faults in the new calls to workers are mended, and so is a risk to a member's memory.

## The calls to workers

Members call each other's workers as a committee sets up, and a server leaves out one that three could not call.

| Finding | Mend |
|---|---|
| **Two liars and one lost call took a sound worker away for the rest of the run,** from the honest five too. A member that stalls for 1.5 s loses all its calls, so two operators could lose all their workers. That left no evidence. | Each committee tries for itself. A worker behind a firewall that drops calls now costs 1.5 s in each of its server's attempts, and not once a run. |
| **The call was made once.** A flooded port resets calls, which is why every other call to a worker is repeated. So liars outside a committee could have had its workers left out. We found this by reading, and staged no flood. | It is repeated for the same 1.5 s, unless it is refused. |
| **A worker that was away during a set-up stayed "unreachable"** until its server next sat, which may be a night later. That broke P123, and two scenes of the check of the promises could have failed by chance. | The mark ends with the run. So a wrong firewall shows in `status` only during runs, as the known issues say. |

The two tests in `roll.rs` failed before the mend. The repeated call has no test of its own. Sixty fresh seeds of the simulator's trial `workers` passed afterwards.

**Not mended.** A liar's false address used to cost it the attempt. Now it has 15 called for nothing, private ones too, and sees how long the slowest call took. Only a TLS greeting is sent. Workers may really have private addresses, so no filter fits, and [the manual](../../docs/shards.md#why-it-is-as-safe-as-one-machine) says so.

## Kept pages

Freed pages are now kept after the descent, and that stayed on while the result and a refresh were sealed. We found this by reading, and did not measure it. They are now returned after the last step.

## The arguments

| Change | What we checked |
|---|---|
| Booking by sums | All four points hold. Sums only grow, so their median does, and what is given never exceeds it. The arithmetic saturates and is in integers. The rules and bytes of `f74d5809` do not include these sums, and the tests of what it stored pass. |
| The whole probe, and the better of two | Liars can end a probe no sooner than the quickest honest peer does. The best of four estimates leans high: one measured 126 MB/s on a link of 125. A peer's allowance has room for both probes. |
| More time for slower processors | It stays on a member's own clock. "A flood gains little" is true only beside what a flood gained before: one that doubles the processor time gets 0.55 times the usual processor time more, which is a fifth of the measured night, by calculation. |
| A shorter wait for the silent | A liar can name anybody as silent. That ends a wait only if an untried committee is on hand, and charges no absence. |
| Catching up with an open vote | It cannot hang, since a restarted member's complaint ends the attempt. The simulator's test goes through `holds_all`. Real servers use `has_caught_up`, whose like change we only read. |
| Planning routes ahead | Each plan is kept under its serial number and taken with it, so no keys serve twice. Its size is public, and a wrong guess sends nothing. |
| Freeing idle logs before a bulky shuffle | Only checked batches go, and their claim stays with the checker. It takes 2²¹ rows, so we ran 14 tests of marks, shards and changing committees with a threshold of one row. All passed. |
| The new adder, and running sums in digits | Their shape follows public depths and lengths alone. `n` digits of `d` bits and `n` carries are at most `n · 2^d`, which fits. |
| A sort's pairs on all cores | Both sorts' counts equal the pairs that they list. |
| The slower opening | It is chosen by the public number of firms. |

## The replaced tests

| Test | Verdict |
|---|---|
| `sections.rs` | As strict for today's circuit, and the old file still passes on the new rules. The descent's border is a constant, so the draft that moved it was rightly dropped. The splitting's border moves by about 1 point at 65,536 firms, by calculation. The test moves it by 4. We found no handover at 5.6, and two at 7.1. |
| `longest_night.rs` | The limit is the same. The old setting still adds 27.4%, and the new one 31.2%. |
| `clocked.rs` | Stricter, since liars now lie in their timings. |
| The simulator's `nights` | Its body has only moved. |
