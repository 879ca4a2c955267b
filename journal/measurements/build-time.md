# The time that a first build takes

## The problem

A newcomer runs the README's two commands, the demo and then the tests. In a clean clone on two cores they took 12 and 43 minutes, and our aim is 8 and 20.
The demo used the release profile and the tests the development profile, so every dependency was compiled twice. The development build with all tests took 30 CPU-minutes.

All figures below are single measurements of CPU time on a 32-core machine that was busy with other builds, which inflates them. `tools/first-build` measures the real thing.

## The options

| Option | Figures | Taken |
|---|---|---|
| Take link-time optimisation out of `release`, and add a `dist` profile | 17.9 CPU-minutes became 13.9, but dependencies are still built twice, and `cargo build --release` would no longer be what operators should run | No |
| Run the demo in the development profile | Its 487 units of compilation are all among the tests' 584. The program takes 42 CPU-seconds for a demo of 400 invoices, where an earlier release build takes 33 | Yes |
| Optimise lightly, and only the inner loops fully; unused dependencies not at all; no incremental state, and no link-time optimisation within a crate | The build with all tests fell from 30 to 16.8 CPU-minutes, of which about 10 are the demo's | Yes |
| One codegen unit for the inner loops, and an optimised allocator | A tenth less user time for the demo. With the program's allocator as well, a clearing test took 33 s instead of 40 | Yes |
| One test program for a crate | A small test program takes only 3 s to compile. But cargo runs them one after another, so a long test leaves the other cores idle | For `clearing` and `gridlock` |

Two details of cargo mattered. An `opt-level` under `[profile.dev.package."*"]` also applies to procedural macros and build scripts, so we set none there.
And a dependency is compiled again whenever the tests turn on one more of its features: the property tests' `regex-syntax` alone would rebuild the consensus library and all above it.
`testing/cluster` therefore turns on the same features for the demo, and `.ci/run` checks that none differs. One of them is the consensus runtime's `test-utils`, which only adds functions that the program never calls.

## What we got wrong

We thought that most of the time was compiling and linking. Once that was halved, running the tests was the larger part: 61 CPU-minutes on the busy machine, each test program pinned to two cores.
The tests on real processes took 29 of them in `gridlock` and 9 in the adversary, and the runner's took 11. Two cores give only 40 in 20 minutes, so unless an idle machine is much cheaper we miss the aim.
No compiler setting cures that, since a release build is only a fifth faster. A run of even 400 invoices has tens of thousands of layers. Each of five members builds and schedules
the graph of gates for every step, and a third of the time is the kernel's, much of it for switching threads. The suite plays dozens of such runs.
Making it much shorter without weakening a test means making small runs cheaper, for instance by reusing the compiled program of a step that repeats.

While we measured, with two cores pinned on a machine whose load was above 100, one fault test passed its limit of 300 s for a run.
The logs show that the run advanced steadily and sealed its result after 289 s. So that test needs a fair share of two cores.

## Measured again, after the new solver

On 2b9177b, on two pinned cores of an otherwise quiet machine, the demo took 345 s to build and 24 s to run, inside its 8 minutes. The tests took 204 s to build and 2,381 s to run, summed over
their programs. That is **43 minutes against an aim of 20**, of which `cooperative` has 19. `a_partition_in_the_middle_of_publication_and_then_two_crashes` failed there, with no run counted, until the changes
below. In 12 s of that test on two cores, 60% of the samples were in the threads of the log and the API, and under 10% in the computation.

## Making the system cheaper

No test could be dropped or shortened, so the servers had to do less. The suite plays about a hundred tiny runs, and one of 12 firms cost 48 CPU-seconds. On a rented machine of two cores:

| Change | Figures | Taken |
|---|---|---|
| [A cheaper log](../log/a-cheaper-log.md), and threads that sleep when idle | With the next three, that run fell from 48 to 30 CPU-seconds, and from 32 to 19 s | Yes |
| The TLS library seeds itself from the kernel, and not from processor jitter | Jitter took 7 to 13% of the tests that start commands. It is compiled without optimisation on purpose, and runs once in every process | Yes |
| An interval lasts 32 times as long as sealing takes, up to 3 s | Checkpoints took a tenth of a starved run. On a fast machine nothing changes | Yes |
| A node of the graph of gates has 64 bytes and not 128, and the graph is freed in the order of its program | A rehearsal of 12 firms is a fifth faster | Yes |
| Up to 8 firms get 63 iterations and not 147 | 40% fewer layers. On 1,500 random economies the worst loss was 2.6e-6, against 5.3e-6 with 147. But on 1,500 others, with a later solver, three lost over 1e-5 and one 5e-4 | For an hour |
| They get 84 | On that second set none lost over 3e-6, and with 147 one lost 3.3e-6 | [Now 81, in nine stints](../former-solvers/small-cooperatives.md) |
| 63 for 9 to 16 firms | 13 of 1,500 lost over 1e-4, against 4. Those four lost from 1% to 61%, [for other reasons](../former-solvers/small-cooperatives.md) | No |
| A lone lane reports every fourth layer to its non-receivers | 8.5 messages a layer and not 10 | Yes |
| Free the graph in the order of its addresses | A further tenth of a rehearsal, for a sort in the trusted core | No |
| No huge pages, or keeping freed pages for longer | Zeroing pages is 4 to 9% of the time, but neither changed the total | No |
| Run the servers under `SCHED_BATCH`, so that a woken thread does not preempt | 14% less. But beside a compiler every hop would then wait for a whole time slice, and fault tests would no longer run as operators do | No |

What is left of a tiny run is about half the kernel's, for ten thousand layers of small messages. Each message wakes a receiving thread, which wakes the lane, and is acknowledged by a packet of its own,
since each direction has its own connection. Another third is building and compiling the graph, which is mostly cache misses. We did not try letting the lane read its socket itself, or reusing a compiled program.

Two things misled us. Processor time on rented machines differs by half from hour to hour, so only comparisons on one machine in one minute count. And two tests at once cost more than twice one,
because all that a cooperative does by the clock then goes on for twice as long.

## Where it stands

This is one run of `tools/first-build` on 5dbc3c5, with an empty cargo home. It had two pinned cores of a 32-core machine whose load was between 86 and 224, so it shared the caches and the disk.

| Command | Compiling | Running | In all | Aim |
|---|---|---|---|---|
| The demo | 337 s | 28 s | **6.1 minutes** | 8 |
| The tests, after it | 231 s | 1,855 s | **34.8 minutes** | 20 |

All 693 tests passed, the one that had run out of time among them. Another 51 are marked as ignored. An hour earlier, on nearly the same code and under like load, the two commands took 7.1 and 35.0 minutes, and no test failed either.
The demo cleared the same sum both times, on 722 and on 724 invoices.

| Test program | Seconds |
|---|---|
| `cooperative`, on real processes | 770 |
| The runner's `runs` | 352 |
| `clearing` | 195 |
| The adversary's `privacy` and `liars` | 193 |
| The simulator | 134 |
| All others | 211 |

**So the tests miss their aim by 15 minutes.** They use 60 CPU-minutes, a quarter of them in the kernel, so two cores would need 30 minutes even if neither were ever idle. A better order of the tests cannot close the gap.
Tiny runs would have to become much cheaper again, and the two untried changes above are where we would begin.
