# One platform under the servers

## The problem

The log and the books took clock, disk and network as traits, from modules inside `consensus`. The runner and the committee took them from the standard library, so
[the simulator defined twelve functions of the C library](the-runner-under-the-simulator.md) and switched the `fs` register to give each fiber thread-local storage.
That was 330 lines, most of them unsafe, for glibc on x86-64 alone. It allowed one simulation in a process, so 83 tests queued for one lock, and tests of several seeds started copies of themselves.
Workers on several machines come next, and should be simulated from their first day.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Keep the shim | It needs no care from the product. But it rests on how `std` and `parking_lot` use the futex, and on glibc's layout of threads. |
| Rewrite the runner as tasks | Its threads share their control flow with the committee's, which block for speed. |
| Hand a platform to every thread, lock and channel | A channel is made deep in the circuit's evaluation, for each batch. A handle would have to pass through `circuit`, `mpc`, `custody` and `sharing`, and every lock would grow by it. |
| Choose by a Cargo feature, as madsim and loom do | The tests would not run the program that ships, and everything would be compiled twice. |
| Real threads that pass a token | No unsafe code, but a switch [took 40 µs](the-runner-under-the-simulator.md). |
| **Tasks are handed their platform. Threads call functions, which look whether their thread is in a simulation.** | Chosen. A call costs one read of a thread-local pointer, and is then `std`'s or `parking_lot`'s own. |

A simulation is one trait of seven methods: the time, the date, start a thread, wait, wake, randomness and sync. Locks, condition variables, channels and scopes are built on those once, in the platform.

We had turned this design down before, because "the next `Instant::now` that somebody writes escapes without a sound". `clippy.toml` now lists those calls, and each crate of a server denies them.
`circuit` does not, since its lanes are a real pool.

Three things kept it small:
- **A simulated lock is polled.** It is contended only while its holder waits, which is rare, so unlocking tells nobody and the guard is `parking_lot`'s.
- **A simulation runs on the only thread of a rayon pool,** where parallel loops run in place and in order. No loop had to change.
- **Fibers share their thread-local variables,** since none of them ever enters `parking_lot`'s queues.

## Why the seeds are as safe as before

`Seed::random` calls `fill_random`, which is the kernel's generator unless that very thread has called `simulation::enter`. The choice is thread-local, no thread inherits it, and no input, file or variable of the environment reaches it.
The only caller is the simulator, which is compiled only as a test, and clippy denies the call in the crates of a server. A test draws twice on a thread that has just waited for a simulation, and gets different bytes.
The platform is now in the trusted core, with 900 lines, of which 200 were moved out of the runner. Nothing that is opened, sent or stored changed.

## What it costs

A demo of 40 firms and 49,201 layers, in release builds, alternately on four cores of a busy machine. Small messages dominate it, so it has the most locks and wake-ups for its work.

| | CPU-seconds of all seven servers |
|---|---|
| `f74d5809` | 64.7, 67.5, 73.3 |
| On the platform | 67.5, 65.4, 61.4 |

The difference is within the noise. We did not measure a large run.

The first six seeds of `nights` took 12 to 15 CPU-seconds before and 15 to 17 after, which looked like a loss. But they now draw other histories, of 304 simulated seconds against 213. Signatures head the profile, and the scheduler is not among its first 25 lines.

**The simulator lost one ability.** The shim turned any pool into fibers, so it could have run a committee with several lanes, though no scenario did. That would now need the lanes on the platform's threads.

**A seed means another schedule.** A woken thread used to run at once, to hide a choice that `parking_lot` makes by a lock's address. Now the waker goes on, and the seed orders the threads that are ready.
So the test that pins seed 4378 of `nights`, one in 34,000, is only one more seed, as it is after any change of the draws. [A script has since taken its place](../checks/review-of-the-safety-changes.md).

## Does it still see anything?

| Check | Result |
|---|---|
| All 83 tests, with their seeds and limits | Passed at the first run, but for the shim's own test, which went with it |
| Seeds 0 to 19 of `nights`, in two processes | The 9,277 lines of their logs are equal, but for the names of temporary folders |
| 20 further seeds of `amendments`, and 10 of `scenarios` | Passed |
| Planted: a member that restarts erases what it has attested to | Caught by its scenario |
| Planted: a blob's bytes are not synced; its name is not | 10 of 10 seeds; 10 of 10 |

## The circle of imports

21 files of `consensus` imported each other in a circle. Most of it came from the types that are sent: `peers` needed `Gossip`, which needed a type each from `blocks`, `rollback` and `simplex`, which all send through `peers`.
Those types now live in `messages.rs`. The rest came from parents that both declared children and defined what the children use, such as `Machine` and `Voter`. Only code moved.

The runner's check now reads every crate. It found circles in 18 of them, most only because a file names the crate's root for something that the root exports. `STILL_ENTANGLED` lists those that are left, and the others must stay clean.
