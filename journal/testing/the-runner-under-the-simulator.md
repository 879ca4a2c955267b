# The runner under the simulator

**The problem.** [The worst bug so far](../bugs/bugs-found-by-liars.md) lay between two threads of the runner: one erased a file that the other had attested to. It was found by reading.
[The simulator](the-simulator.md) could not have found it, since a model of 240 lines stood in for the runner, and the model had no such bug. The runner is 6,000 lines that block on
threads, locks, `Instant`, files and sockets.

## The options

| Option | Verdict |
|---|---|
| Rewrite the runner as a state machine, or as tasks | Its threads share their control flow with the committee's, which must block for speed. We would have changed the trusted core for the sake of a test. |
| Traits for clock, threads, locks and disk, with coroutines behind them | Every `Instant::now`, `Condvar` and `thread::scope` in four crates changes, and the next one that somebody writes escapes without a sound. |
| Define the C library's functions ourselves, and pass a token among real threads | No change to the product. But a switch took 40 µs, or 3.8 µs with all threads on one core, and we expected 150,000 a seed. |
| The same for sockets too, so that TLS is real | A run makes about 400 handshakes, which we put at 0.16 s. And `rustix` calls the kernel directly. |
| **The same with fibers, and traits for the network and the circuit** | Chosen. The product gained two traits, `Network` and `Circuit`, and no hook. |

Twelve functions are enough: those for threads, sleep, the futex, the clock, randomness and syncs. A fiber needs thread-local storage of its own, because parking_lot links waiting threads by
addresses in there. So it borrows that of a real thread that sleeps for ever, and a switch sets one register. Scheduling takes about a tenth of a seed.
Over half is still the log.

Files are real, in `/dev/shm`, and only `fsync` is ours: it copies a file's bytes or a folder's names to the disk that outlives the crash. So a missing sync in the store is seen as it is.

While we did this, the checkpoints, the timetable, the links' pacing and the way in which threads wait for the log all changed. The simulator needed a few forwarded methods for that.

**Wrong turns.**
- We made `sched_yield` do nothing, thinking that whoever spins soon sleeps. A channel without a buffer spins for ever on the thread that woke it.
- The first seed in a process differed from the same seed later. Libraries call `getrandom` once in a process, and that shifted all later draws. It now has a stream of its own.
- parking_lot decides whether to hand a lock over by a timer that belongs to the lock's address. We saw that coming: a woken thread runs at once, so both ways end alike.
- A liar's twins both voted, so the one that was not selected complained that it had restarted, and no committee with a liar lived long enough for another lie. They now do so in one attempt of eight, and in one scenario.

**The fault model changed in one place.** A server that has lost data now counts as faulty until its runner has caught up too, and not only its books. That is what its health says. The old rule let three servers lose one file.

## Does it see anything?

We planted mistakes, one at a time, and ran the first seeds of `nights`.

| Planted | Seeds that failed | By |
|---|---|---|
| **The worst bug: a member that restarts erases what it has attested to** | 4 of 40 | The invariant below. Two of those runs were also stuck for good. |
| Files are not pinned until the log names them | 40 of 40 | The same |
| A blob's bytes are not synced; its name is not | 15 of 15; 40 of 40 | A vote for what is not on the disk |
| A peer is given all 15 seeds | 8 of 8 | The wire |
| Old seeds are not overwritten | 4 of 4 | The disks at rest |
| A refresh does not wait for a book that leaves out a run | 14 of 40 | The roster |
| A server signs a result that it lacks | 2 of 8 | Its files |
| A fetched blob is not checked | 0 of 40 at first; 11 of 48 since | We added the check of a signer's files for it |
| Fetched seeds are not checked | 0 of 8 | |

Seeds are checked again whenever they are read, and fetched again if they fail, which would hide the last. The first is in `tools/planted-mistakes.toml`, with a scenario of its own.

**The worst bug was not caught at first**, in 60 seeds. A crash closed the member's connections, the others complained at once, and the attempt was over before it came back. And our liars let go of their votes when
it restarted, which is before it has caught up and erases anything. A power cut is now silent half the time, and the liars wait. The check is an invariant, that a vote's files exist while the vote can count.
The run itself gets stuck in only some of those seeds, since the liars must also win a race.

## What it found

1. **A journal of votes from an earlier epoch was replayed as the present one's** (6 of 10,000 seeds). An operator is replaced, and then one server's `votes` folder is put back from before. The consensus library
   does not look at the epoch of what it replays. If the server's place among the sorted keys has moved it panics, which a real server survives. If not, it takes old certificates for those of the new views
   of the same number. The vote log would still have kept it from contradicting itself. Each epoch now has its own journal.
   **We first blamed the test for this**, because it came together with the two faults of the test below. It came back after they were mended.
2. **Damage to a result that nobody read was never found** (by a check that a review asked us to restore from the model). A server checked a blob when it read it, and gave it to peers unchecked. Copies could rot one by one
   until none was left. Blobs are now scrubbed after each start and weekly, as books are after each start.
3. **A member voted for a checkpoint whose older parts it had just erased** (seed 4378, one in 34,000). It stalled between reading the log and voting, the run ended meanwhile, and only the parts that it had newly written were pinned.
   That vote could no longer count, so nothing was at risk. We could have taught the check so, but pinning all the parts took one line and keeps the rule simple. The unchanged parts of an archive are still not pinned, which is harmless for the same reason.

**Faults of the test**, each checked by another model to be no weaker once mended:
- One task started a server while another was replacing its disks, and the library found its journal gone. The old simulator had this race too.
- The disk of the runs stayed full after the faults had ended. With a liar and an operator being replaced, that made three.
- A fault filled a new operator's disk while the test was founding its log, and the test took the refusal for a failure (seed 77290). It now makes room, as at any start.
- A scenario of three runs assumed that they end before midnight. Real runs take longer, so its third book was late. It now has no nightly cutoff, and asserts each book's run.

## The campaigns

| Code | Seeds of `nights` | Failed |
|---|---|---|
| The first that ran, with six faults a seed | 3,000 | 2: the journal of votes, and the race in the test |
| With ten faults, gates, and the restored checks | 10,000 | 6, all the journal of votes |
| `d13684a` | 34,550 | 1: seed 4378 |
| `04f619c`, which mends that | 31,575 more, with that seed | 1: seed 77290, a fault of the test |
| `0cc1097`, which mends that | The other 33,925, with that seed | None |

So each of the seeds from 0 to 99,999 has passed, though only the last third on the final code. The servers of the last two rows are the same. The whole took about 55 hours of one core.
