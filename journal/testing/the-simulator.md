# The simulator

Real processes give perhaps one fault schedule a minute, and a failure may never come again. So a node reaches clock,
randomness, disk and network only through traits, and `testing/simulator` runs seven of them in one thread, on
the consensus library's deterministic runtime. The log with its real engine and real signatures, the ledger, the rules of
runs, intake, repair and the API are the production code. A seed takes about two seconds.

At first the runner was not in it. A model stood in for its threads and files, in which a checkpoint was one step of a hash chain. We thought that to bring
them in we would have to rewrite them as tasks. [That was wrong](the-runner-under-the-simulator.md), and the figures below are from before. [The docs](../../docs/simulator.md) say what is in it now.

A **storm** is 24 faults while six firms send and operators close: power cuts of one server or all, empty, old, rotten and
full disks, partitions (also one-way), loss, duplicates and slow servers, with clocks up to 10 s off. Half the seeds have
one or two liars. A liar runs as *twins*, two honest nodes with one key that each talk to half of the others (Bano et al.,
2021), which equivocates without any code for it. It also garbles, censors, forges, hides stamps and vouches for wrong segments. The log takes a snapshot every 24 KB.
After the 24 come four **rollbacks**: a copy of a running server's disks, from a moment to seconds old, is put back whole or in one of four parts, half the time with a power
cut of all. Operators may abandon a run then. They come last so that they do not use up the two servers that the other faults may make forget.
Each seed is played twice, without them and with them, since a restart or an abandonment could cure a run that the 24 had left stuck.

Checked: no honest server contradicts its vote; ledgers are equal at equal heights; receipts agree; every book with a receipt
is in its runs, net of exactly the runs that it missed; nobody is sent a seed that is not theirs; and after the storm a
run is published and every disk has the right books and results and no others.

tokio's `watch` wakes its waiters in an order drawn from a thread-local generator, which would break replay. Hence
`watched.rs`. A test runs one seed twice and compares the runtime's hash of all events. A seed replays on one commit only.

## Does it see anything?

Everything passed at the first try, which proves little. So we planted bugs, one at a time, and ran seeds 0 to 39.

| Planted | Seeds that failed |
|---|---|
| Repair hands over all 15 seeds | 40 |
| The oldest missed run is left out | 38 |
| The journal of votes is dropped at every start | 28 |
| No check for amnesia | 10 |
| A book is erased while it waits for its fifth server | at least 5 (stopped early) |
| Three servers admit a book | 1 |
| A snapshot's pieces are not checked | 1 |
| Repaired seeds are not checked | 0 |

Why the last goes unseen was not traced. Every book is checked again whenever it is read, and fetched again if it fails,
which would hide it.

## What it found

1. **The log stood still when all disks were slow.** A fixed scenario, written on suspicion. See `../log/the-log.md`.
2. **A server carried on with a dead store.** The first 400 seeds passed; of 2,000, seeds 608, 625, 825, 844, 1750 and 1974 failed
   (at 0676f64). The disk filled up just as the server erased an old book. Nobody waits for an erasure, so nobody saw the
   error, and the server reported itself healthy, keeping books that it should have erased, until its next write. No receipt
   was wrong. Two of the seeds looked at first like a race in the test's own check. Now any failed write stops the server.
   With only that change, the same six seeds pass.
3. **A server with an old disk voted twice** (seed 405 at b6f25b5). The log was stalled, so its peers had no vote on record that
   its old disk did not know. We had known of that gap and thought it remote. Starts are now counted on the peers' disks: see
   `../log/amnesia.md`. The fix changes what every seed does, so the case is kept as a fixed scenario, which failed before it.
4. **The log stopped for good** (seed 957 at 7505d97). A recovering server announced itself whole a moment before its disk said
   that it may vote, a gap that the last fix had widened. It crashed in that gap, two others then lost their disks, as they
   were entitled to, and three servers waited to be readmitted by four. A server now serves only once it may vote.
5. **The twins had not been equivocating.** Found by reading, while adding witnesses. A server votes only after hearing from four peers, and each twin could
   reach only half, so at most one of the two ever voted. A new test counts their double votes: none in ten simulated minutes. Twins may now ask anybody,
   and of 100 storms with liars every one has double votes, 34 on average. Nothing failed for it, but the campaigns below had tested less than we said.
6. **A snapshot from mid-life let a server vote twice**, in the first scenario that took one. See `../log/amnesia.md`.

At 8d6f797, 1,999 of seeds 0 to 1999 passed. Seed 1707 was a fault in the test. A server may stop only because its disk is full,
and the test asked whether it *is* full when the server stops. The storm's last fault filled a disk, the server rightly stopped, and
the end of the storm had emptied the disk in between. The test now asks whether the disk really refused a write in that life, and
whether that is the reason given.
With that check, and the cap on a run's slots added, seeds 1400 to 1999 were run again, and all passed.

With witnesses, rollbacks, twins that equivocate, checkpoints and abandonment, seeds 0 to 1999 all passed at the first try, in 24 minutes on six threads
of a busy machine. They held 3893 rollbacks. That was the code of 8e8affa, less a few lines of `runner/src/state/pace.rs` that came in meanwhile.
