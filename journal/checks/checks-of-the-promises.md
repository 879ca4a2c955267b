# Checks of the promises

The results of each campaign of the [checks](../../docs/promises.md), newest first. `Largest` and `GoesOn` have each needed several fixes.

## From ba615d9 to 1c3d691

Two models that wrote none of the system listed the promises afresh, one after the other. The first added `--extras`, and the second [more promises and a list of what is not promised](../../docs/known-issues.md).
**Two histories failed on ba615d9, and led to three fixes. None has failed since.** The whole check then ran on d13684a, on one machine and on separate ones. Three more fixes followed, to `watch`, to the runner and to `status`,
so the part on one machine was repeated on 04f619c and on 1c3d691. No limit, workload or seed was changed, and no history was played twice on the same code.

| On one machine of 32 cores | ba615d9 | 470825d | d13684a | 04f619c | 1c3d691 |
|---|---|---|---|---|---|
| Seeds of the schedules | 301 to 324 | 341 to 360, and 305 | 401 to 420, 303 and 305 | 601 to 621, 303 and 305 | 801 to 814, 303 and 305 |
| Schedules of three nights that kept every promise | **22 of 24** | 21 of 21 | 22 of 22 | 23 of 23 | 16 of 16 |
| `--snapshots` | 4 of 4 | 3 of 3 | 4 of 4 | 3 of 3 | 2 of 2 |
| `amended-history`, with liars | 4 of 4 | 3 of 3 | 4 of 4 | 4 of 4 | 4 of 4 |
| `nights`, by their lengths | 60 and 12 | 12 | 60 and 12 | 30 and 12 | 20 and 12 |
| Runs | 171 | 96 | 166 | 136 | 102 |
| Answers | 1,793,434 | 1,291,898 | 2,164,472 | 1,589,153 | 1,246,530 |
| Saved books | 95,481 | 69,357 | 131,418 | 86,739 | 68,906 |
| Cents short of the optimum | 1,038 in 1,026 million | 13 in 314 million | 0 in 1,275 million | 470 in 1,402 million | 0 in 1,061 million |
| Load averages | 37 to 338 | 119 to 217 | 86 to 224 | 74 to 262 | 62 to 194 |

Each schedule has a fault every night, and each column has all 14 kinds. About three schedules in four had `--extras`, and about half had a refresh in every run. Some had 80 firms or `until-balanced`, and some histories with liars had 200 uneven firms.
The histories of 12 nights have a move, two replacements, a requested refresh, lost disks and wrong clocks. One more history on ba615d9, of 1,000 firms with two liars and a cutoff, kept every promise in three runs.

### The two failures

| Seed | Broke | Cause | Fix |
|---|---|---|---|
| 303 | `Largest`: a night of 20 firms cleared 4,997,335 of 4,998,361 cents, which is 2e-4 short | The solver's schedule for small cooperatives. Faults played no part, and none of about 560 other such nights lost over 1e-4. | [b4c43bd](../former-solvers/small-cooperatives.md). That night's economy is now a test, and is cleared exactly. |
| 305 | `GoesOn`: under `Damage`, at a load of 300, six attempts in a row were lost, and a run got no further for 120 s | Two attempts each waited 20 s for a member that had died before its selection. | [69fc7fe](../bugs/bugs-found-by-faults.md#a-member-that-was-down-at-its-selection-cost-20-s) |
| | | With exactly five voters, the log stood still five times for 10 to 23 s. The checker blamed the slow disk, but the simulator showed such stalls with fast ones. | [37ebc91](../bugs/two-stalls.md#five-voters-whose-bans-differ) |

Both seeds have passed on each code since their fix. That shows little, since a seed fixes neither which books make a night nor the timing. Each fix has a test of its own.

### On separate machines

This ran on d13684a, and was not repeated after the three later fixes. Seven machines of two cores held two cooperatives at a time, so a fault of a machine struck both. An eighth played the firms, with `--extras --limit-s 1800 --patience-s 300`.
Three clocks were off by +1 day, −3 hours and +40 s. Power cuts dropped unsynced writes, and partitions were real. A lost disk was a deleted `data/`, and no machine was replaced. Round trips took 2 to 17 ms.

| History | Seed | Runs | Answers | Saved books | Notices | Outages checked | Violations |
|---|---|---|---|---|---|---|---|
| 3,000 uneven firms | 412 | 4 | 2,224,831 | 148,874 | 9,874 | 4 | **0** |
| 1,000 uneven firms, two liars and a cutoff | 411 | 5 | 1,375,844 | 98,808 | 4,540 | 5 | **0** |
| 60 firms, `until-balanced` | 414 | 5 | 274,574 | 18,182 | 373 | 2 | **0** |

All 14 runs cleared their optimum to the cent, and no server stopped by itself. Each history had one requested refresh.

- **3,000 firms.** All seven lost power twice. The second time was during the refresh, and only five came back, since two had lost power earlier that night and stayed down. Three pairs lost their disks. Three were cut off from four
  while a result was being sealed, and later in one direction. One machine was frozen for 15 s.
- **Liars.** They met the same power cuts, partitions and pause, and a partition into 2, 2 and 3. The two liars also lost power once, and their disks once.
- **60 firms.** They met that last partition, two lost disks, two servers down until two runs had been fetched, a power cut of all seven, and two cut off for the last night.

**Every fault that stopped the five honest servers gave the liars their twenty committees again**, even the pause of 15 s. Their runs had 42, 21, 0, 21 and 21 aborts, and the third was the one in which no honest server failed.
Three faulty servers are more than the promises allow, and each such round took only a minute or two here. At full size it would [take far longer](../../docs/failing-servers.md#how-many-minutes).

A fourth history, of 20 nights, was stopped in its second run and before any fault, because three cooperatives at once were too slow to finish in the time that we had. The one of 60 firms took its place.
We also tried to restart a replaced operator as a liar, in one of the four amended histories on ba615d9. `liar` learns of its replacement within a second and stops, so that tested nothing more, and we did not keep it.
The simulator's and the liars' long campaigns were not part of this check. No recorded firm attacks the solver, or uses `watch`.

## On 16648c5 and 5f20a97

A model that wrote none of the system listed the promises afresh, after the new solver, transport, timetable, amendments and refresh. It added `Floor`, schedules with refreshes and
`until-balanced`, and `tools/amended-history`. It then ran one campaign as the last changes were landing, and another with fresh seeds on 16648c5.
**No history broke a promise, and none that ran to its end was played twice.** But [several tests of the suite failed](#failures-of-the-test-suite) on the way, and most of those failures have no fix.

| On one machine of 32 cores | Before, at load averages of 130 to 280 | On 16648c5, at 55 to 130 |
|---|---|---|
| Schedules of 20 firms and three nights | 2 of 2 (seeds 101 and 102) | 13 of 13 (201 to 213) |
| With `--refresh-every-runs 1 --until-balanced` | 9 of 9 (103 to 111) | 13 of 13 (214 to 226) |
| With `--firms 80 --pause-ms 3200 --refresh-every-runs 1` | | 2 of 2 (227 and 228) |
| `--snapshots` | 4 of 4, with refreshes (101 to 104) | 3 of 3 (201 to 203) |
| `amended-history replacement` | 2 of 2, with 20 firms and with 200 uneven ones | 1 of 1, with 200 |
| `amended-history two-liars` | 1 of 1, with 20 firms | 1 of 1, with 200 and `until-balanced` |
| `nights` | 3 of 3: 60 drawn nights, and 7 and 8 with moves, replacements and refreshes | 1 of 1: 16 nights, with a move, two replacements and two requested refreshes |
| Runs, saved books and answers | 132, 45,513 and 782,410 | 117, 57,555 and 1,065,299 |
| Short of the optimum | 23 cents in 837 million | 35 cents in 1,604 million |

One more fix followed, to the watchdog. **On that code, 5f20a97, 11 of 11 histories kept every promise**: schedules 229 to 234, schedules 235 to 238 with refreshes and `until-balanced`,
and one of 20 firms with two liars. They had 34 runs.

The first two schedules ran on 8bec467, and the rest of that column on 254cc68 without 77e4da9. The histories with liars were given `--limit-s 1800 --patience-s 300`, as in the recipe for separate machines.
Two earlier ones broke off through faults of the tools: the new script wrote a bad charter, and the `liar` program did not restart itself after a replacement. Both were mended, and the seed was played again.

This is a smaller check than that of 42cb030. It has under a third as many schedules, and nothing on separate machines: no real partition, and no power cut that drops unsynced writes.
The simulator's and the liars' long campaigns were not part of it, nor was a reading of the changed tests. No recorded firm attacks the solver, so it says nothing against [the attack that is open](attacks-on-the-solver.md).

### Failures of the test suite

These came at load averages of 200 to 745. Only the last led to a fix. No limit was changed, and that the others have passed since resolves nothing.

| Test | What happened | What the logs show |
|---|---|---|
| `a_partition_in_the_middle_of_publication_and_then_two_crashes`, on 833fade | Run 1 was at 62% after the 300 s allowed, before any fault | Steady progress and no abort, at about 45 layers a second. A round trip on loopback took 34 ms, so servers were waiting for a processor. |
| The same, on ec08698 and pinned to two cores | Run 2 was being sealed after 300 s | The same, with round trips of 39 ms. The two crashes cost 3 s. |
| `a_power_cut_and_then_four_lost_disks`, before amendments landed | Run 1 got no further for 120 s | The machine took 14 s and then 68 s to end the killed processes. The run resumed 19 s after the last start. |
| `with_two_servers_down_a_third_moves_and_cutoffs_limits_and_the_auditor_change`, in the same run of the suite | Five servers restarted after a move, and were not readmitted within 60 s | They logged nothing after starting. That minute overlaps the stall above, which is the likely cause. **It is not proved.** Seven moves with two down have passed in `nights` since. |
| `two_servers_before_and_two_after_open_nothing_and_a_firm_without_its_key_recovers`, on ba2e3b9 | `charter refresh` gave up on servers that were starting | [A bug, fixed](../bugs/bugs-found-by-faults.md#an-operators-command-gave-up-on-servers-that-were-starting) in 1aadbe8 |

The first test is reported to have hit its limit once more, still advancing, and a test of `secrets` failed when its binary was replaced under it. The checker did not read those logs.
A night of 20 firms takes 17,000 to 22,000 layers, so the schedules fail wherever a layer takes over about 14 ms. The suite therefore does not pass on every busy machine.

**The first test also failed on 2b9177b, pinned to two cores of a machine that was otherwise quiet.** It broke `GoesOn` before any run was counted. Its logs were lost, and it was not run again, so **the cause is unknown**.
Slowness is plausible. To see the margin we began another schedule with relays (seed 245, on 5f20a97) as the suite builds it, on two cores that other work shared. Its first run took 198 s of the 300 allowed, in one committee,
with round trips of 23 ms. We stopped it there. Fewer layers for a tiny cooperative, or cheaper ones, would be the fix to try.

## On 42cb030

**That code, 42cb030, kept every promise at the first try.** A model that wrote none of the system listed the promises afresh,
[read every changed test](../bugs/bugs-found-by-faults.md#the-tests-that-changed-since-c4b40b9), and ran all of this after the last fix.

| On one overloaded machine | Passed |
|---|---|
| Schedules 1 to 100, each with 20 firms and three nights | 100 of 100 |
| `--snapshots`, 1 to 12 | 12 of 12 |
| Simulator seeds 0 to 1999 | 2,000 of 2,000 |
| [The liars' campaign](../../testing/adversary/README.md#the-tests), and the privacy of whole servers | 23 of 23, and 8 of 8 |

The 112 schedules had 1,923,948 answers and 109,870 saved books. Their 336 runs fell short of the optimum by 84 cents in 1,701 million.

On seven two-core machines and an eighth for 3,000 uneven firms, with power cuts that drop unsynced writes, and real partitions:

- **Liars.** Two lie as in the recipe, clocks are off by +1 day, −3 hours and +40 s, and a cutoff closes the first run. All seven lose power three times, and three honest ones for 30 s.
- **Outages.** All seven lose power three times. Partitions of 3 from 4: each way alone, both, and both while the result is released (servers were frozen as they announced it,
  and it came out only once the partition healed). Then 2, 2 and 3. A member's machine is destroyed and replaced, while another is cut off until that run is fetched.

| History | Runs | Answers | Saved books | Short of the optimum | Outages checked | Violations |
|---|---|---|---|---|---|---|
| Liars | 3 | 1,411,972 | 117,350 | 9 cents | 1 | **0** |
| Outages | 3 | 1,031,377 | 80,269 | 13 cents | 5 | **0** |

On the same code, `.ci/run` passed with 377 tests. So did the README's two commands in a clean clone with an empty cargo home on two cores, where they took 12 and 43 minutes with the compiling.

In the histories a run cleared about 3,400 million cents. No server stopped by itself. The power cuts of all seven lasted 3 s, and were not given to the checker as outages.

## Earlier checks

[The journal](../bugs/bugs-found-by-faults.md) explains each failure. A seed does not fix which books make a night or which bytes are damaged, so the last two bugs are kept as tests of their own.
From f06f678 to 7d77538 the schedules had 12 firms, fewer than the 20 that they were written with.

| Code | Schedules that kept every promise | Failed |
|---|---|---|
| 14e7833 | 100 of 100, and 12 of 12 `--snapshots` | None |
| e589d77, stopped for the next fix | 54 of 57, and 10 of 10 | 35: a server with a flipped bit aborted. 1 and 3: frozen servers were killed from outside; both passed when played again |
| 1fb5f1a | 99 of 100, and 12 of 12 | 67 cleared 99.94% of the optimum |
| 42e7200 | 30 of 30, and 4 of 4 | None |
| fb210f2, 8e8affa | 8 of 8 `--snapshots` | None |
| 3aac13b, 7d77538 | 80 of 80, 160 of 160, and 32 of 32 with 20 firms | None |
| 5575258 | 129 of 130 | One cleared 98.6% of the optimum |
| 8cd1dc8 | 123 of 130 | A server's port was taken |
| c5fc187 to 8cd1dc8 | 94 of 100 | Three cleared too little, and three met faults of the test. One that passed showed a damaged server stopping |

Simulator seeds 0 to 1999 passed on 8cd1dc8, 7d77538, 1fb5f1a and 14e7833, and 2000 to 2999 on 3aac13b.

On separate machines, seven histories of 3,000 firms from 42e7200 to 14e7833 had no violation in 19 runs. One run with liars redid 42 segments: power cuts struck the only
honest committee, so the liars had their twenty again. Before those, six histories of 100 firms had none in 30 runs, under power cuts,
partitions, skewed clocks, slow disks, a replaced machine, and an upgrade of one server after another.

## The liars' campaign

The whole campaign was last run on 42cb030: 23 of 23 passed at the first try, in 10 minutes, three at a time. So it did on 14e7833, and on 42e7200 with the fix of 45902bf.
On 42e7200 every lie at once took 5 aborts, and no night took more than 20. One honest server that vanished in an earlier try is
[not explained](../bugs/bugs-found-by-liars.md#7-a-server-vanished-not-explained).

## The outcome before the first release

On 1c3d691, after the last fix, 24 histories of 102 runs on one machine kept every promise. Three fixes earlier, on d13684a, so did 32 histories of 166 runs there, and three of 14 runs on separate machines, with up to 3,000 firms.
Before that, two of 34 histories on ba615d9 had failed, one on `Largest` and one on `GoesOn`. Their causes were mended.
