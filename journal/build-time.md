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
their programs. That is **43 minutes against an aim of 20**, of which `cooperative` has 19. `a_partition_in_the_middle_of_publication_and_then_two_crashes` failed there, with no run counted, and we have not
mended that. In 12 s of that test on two cores, 60% of the samples were in the threads of the log and the API, and under 10% in the computation.
