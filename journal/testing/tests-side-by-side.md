# Tests side by side

## The problem

`cargo test --workspace` took about 25 minutes on 32 cores, and the aim is 8. It runs 65 programs one after another, so each waits for its longest test while the other cores idle.
Within `cooperative` it did the opposite, and started 32 cooperatives at once: 224 servers with 11 computing threads each. Twice CI failed on a test that otherwise passed,
once because it counted a neighbour's memory, and once with the line that said why cut off.

## Where the time goes

Each test once, with the solver of `f74d5809`, on four cores of a machine whose load was between 35 and 110. That inflates all figures. The solver's own tests, and those of a firm's rules on real servers, are left out.

| Program | Tests | CPU-seconds | Longest test, in seconds |
|---|---|---|---|
| `cooperative` | 67 | 2,870 | 676: ten nights in a row |
| The runner's `runs` | 22 | 1,130 | 175: all 21 committees |
| The adversary's | 7 | 660 | 158: a hoarded timeout |
| `promises` | 3 | 530 | 121 |
| The simulator | 88 | 250 | 42 |
| All others | | under 600 | 43 |

That is about three minutes of 32 cores. So the suite takes as long as its longest test, if that starts first and is not starved. **The ten nights set the time,** and only a circuit with fewer layers shortens them.
A cooperative keeps one or two cores busy, whatever its threads. Three tests wait one to three minutes for a command's timeout, and hardly compute.

## What we changed

We did not time these one by one on an idle machine.

| Change | Why |
|---|---|
| `tools/test` runs cargo-nextest | One queue for all programs. Each test has a process, so none sees another's memory or statics. |
| A test on real servers takes two of the slots, one for each core, and the heaviest take four | Their limits are on the wall clock. On two cores they run alone. |
| The longest start first | Otherwise the ten nights could start last |
| A test's server has two threads | The demo and `gridlock local` keep a third of the cores |
| The adversary's seven checks of three worlds are one test | Each would have played them again, for 300 CPU-seconds |
| The committee's three tests of `NIGHT` stay apart | Its two reference runs are cheap beside the 21 games of the longest |
| A cooperative gives its ports back, and claims them when it is opened | Blocks leaked until the process ended. And the claim of `gridlock local` ended with that command, so another test could take its ports while all seven were down. |
| Property tests have one seed, and the weekly CI another each time | A new case should not fail an unrelated change |
| The causes of failures are repeated at the end, a few lines each | A test that fails prints its servers' logs after the cause |
| `.ci/run` builds the next release while the tests compile | It was a second full build, after them |

There are no retries: a test that passes at the second try has found a bug.

## What is left

- `promises` used to have the machine to itself. It now has four slots a test beside others, with the same limits. Under the load above, its longest test took 121 s for two runs that may take 300 s each.
- `cutoff.rs` still gives real servers 40 s of the wall clock to start, and commands still have timeouts of 3 to 5 s. Slots protect those, and no injected clock.
- To look for tests that fail now and then, we ran the quick ones on real sockets and files five times, 24 at once on four cores. None failed.

## On an idle machine

With the new solver and the firms' scenes in one process, 1,266 tests took 684 s on 32 cores, at a load of about 110. The aim is 480 s. The ten nights alone took over 480 s. A night of eight firms now has 25,000 layers, where it had 16,000.

## A second queue, which we gave up

1,406 tests then took 434 to 465 s on an idle machine, and the examples in comments followed. The longest test took under 360 s, so the slots set the time now. We took each test's processor time, on a busy machine.

| Tests | CPU-seconds | Cores that one keeps busy | Its slots |
|---|--:|--:|--:|
| The 1,320 without real servers | 1,960 | | 1 or 4 |
| Ten nights | 460 | 1.3 | 4 |
| Three worlds, and 21 committees | 400 and 380 | all that they were given | 4 |
| `promises` | 120 to 170 each | 1.3 | 4 |
| Any other night on real servers | 20 to 30 | 1 to 2 | 2 |

By that count a third of the machine is idle, kept free for tests whose limits are on the wall clock. So we gave 577 tests that have no such limit a second queue of 11 slots, at `nice -n 19`, and expected 360 s.

**It took 599 s,** in the one run that we had. All 1,483 tests passed. Other work held about five cores, and the circuit had changed, so that does not show that it is slower. But it showed no gain, and the tests that it was to leave alone were slowed: the ten nights took 551 s, and `promises` 134 to 167 s instead of under 120.
Perhaps the 32 processors share cores, so that idle ones are not free. The commit "Run the tests that only compute in the time that the others leave" has it.

We kept two changes, which we have not timed: the examples run beside the tests (12 s by themselves), and the long tests that used to start last now start early.

**What we did not change.** A night's profile is flat. The kernel has 44%, of which about half is waking threads, and no function of ours has over 3%. The crates that are compiled at `opt-level = 1` have about a tenth together.
One try each of `SCHED_BATCH`, of pinning a cooperative to two cores, and of folders in memory saved 8 to 15% of a test's processor time, which is within the noise of that machine. The last would also take real disks out of the tests.

## Five jobs, and cores of their own

10 January 2027. `.ci/run` took 25 to 31 minutes on 32 cores, and the aim is 12. It ran the tests, the upgrade and the browser one after another, and no test began before the lints and the page were done.

| Change | Why |
|---|---|
| Tests, browser, ledgers, upgrade and lints are five jobs | Each waits only for what it needs. Below 16 cores they take turns at their tests. |
| The next release starts from a copy of the built libraries | It compiled them all again |
| `tools/own-cores` gives each test on real servers three or four cores, and each browser file three | The jobs draw on one pool, so that they do not crowd each other. With two cores, a test that waits for five nights at once failed after nine minutes. |
| `promises` and `backlog` come first, with cores to spare | A run there may take 300 s, and took longer beside other work |
| The firm's scenes have their folders in memory | On a saturated disk, 18 of them kept 1.7 cores busy, and 60 threads waited for it. Real servers keep real disks. |

**We could time none of these cleanly.** The host was shared, and took 10% to 50% of the virtual cores' time. A core that never slept lost under 5%, and one that servers kept waking lost 40%.

| A night of a few firms, one try each | Seconds | CPU-seconds |
|---|--:|--:|
| Release build, on two cores; on one | 50; 101 | |
| The same on two cores, an hour later | 126 to 137 | 127 to 144 |
| With its folders in memory, at the same time | 124 | 111 |
| Development build, on two cores | 175 | 204 |
| Development build, ten browser files and other tests loose on 20 cores | Over 300 | Over 330, by its rate |
| Development build, on four cores of a half idle machine | 61 to 75 | |

**Wrong guesses.** We first put the whole gap down to wake-ups that cross cores, and wrote that those cost three times the processor. But two of `promises` then missed their limit on four cores of their own, beside other work, as one had done loose. So most of it is the host, and the gain of own cores by itself is not known.
Filling the idle cores with work of the lowest priority did not lower what the host took. And at `nice`, the page's build took 20 minutes, so it no longer has that.

**What is left** is the night itself. Some 170 tests each play one or more of 33,000 layers, so only a shorter schedule for small nights can reach the aim.

## Long tests that started last

10 January 2027. `.ci/run` took 976 s. Tests without a priority start after all others, by name, so a long one among them runs on beside idle cores.
We timed about 1,500 of those once, two at a time on two cores of a busy machine. Those of `gridlock` and of the smaller crates were left out.

| Test | Seconds | Now starts |
|---|--:|---|
| `no_schedule_does_so_for_any_two_liars` | 115 | With the long computations |
| `two_who_fall_silent_or_accuse_others_of_it_spoil_five` | 88 | The same |
| `a_store_of_many_levels_goes_on_taking_writes` | 53 | The same |
| About twenty others | 20 to 45 | Before the rest, but for two of 20 and 21 s |

**The gain was not timed.** It is under two minutes, and none if the browser or the upgrade ends last. So the aim of 12 minutes is still missed.

## The long campaign of liars

Of its 23 tests, one had failed on crowded cores, and eight had not ended. We found no hang. A night beside liars took 41 to 85 s on three quiet cores, and up to 550 s on crowded ones, and some tests play two or four.
On 3c86571f we ran 18, and all passed. The one that had failed passed once on the new circuit, on four cores, so its 21st abort is not explained. `framers` and three with flooders were not run. The longest was `random_mixes`, with 740 s. `tools/campaigns` gives each test its own cores and an hour. It has not been run as a whole.
