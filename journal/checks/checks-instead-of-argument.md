# Ranks, schedules and models

**The problem.** Every review had found something that the tests had not. Two of the worst were of kinds that a program can settle: a mask that was not uniform, which
is a question of rank, and a liar who waited, which is a question of order. Our tests sampled: a statistical distinguisher, one scripted rushing attack, and seeded
simulations. [The security argument](../../docs/security-argument.md) says what the new checks cover. This is how we chose them.

## A rank test on the real code

| Option | Verdict |
|---|---|
| A symbolic model, with one unknown for each keystream bit | We had one for the oblivious permutation. It is exact and covers errors too, but it checks the model. |
| Run the real code on symbolic words | Every kernel would have to be generic. |
| Replace AES with unit vectors, and read the matrix off | Needs a hook in the trusted core. |
| **Run the real code with other keys, and span the image** | No hook, and no knowledge of the protocol. Too few samples can only raise a false alarm. |

The cost would be a run for each dimension, some hundreds for each coalition. But gates and openings treat every place of a column alike, so one run gives 2,048 samples. A
permutation mixes places, so there each of 64 passes along one route is a sample. Ten operations and up to 20 coalitions take 14 s of CPU. All 21 committees take four minutes, and pass.

It finds each of 15 missing masks, which we plant by giving the coalition a kind of key. Among them is [break 2](protocol-review.md), the missing blinding. In the code itself it finds
one keystream for all lanes (rank 50 of 80), and a hand-over with one pad too few.

**A wrong turn.** We first counted equal rows of the matrix once, since a king sends both liars the same answer. Then the test missed the sharing of zero in the check of the gates: without it
the honest parts are *copies* of one bit. Only a message that one sender gives to both is now dropped.

**[Returns to a lane's own trio](../../docs/exchange.md#a-pass) came later, and the test did not reach them**, since it had two lanes and they need five. Our first extension passed at once and tested nothing: it kept a tuning in
which lanes change their trios, so all rows still went to the last trio. Only the ranks, which were the same as before, gave that away. The test now requires the zeros that such a return leaves in its messages.
It passes in both directions and all 21 committees, and finds four planted flaws. Each pass has to go through a machine of five lanes, so that took 16 minutes on a busy machine, and is not run by default.

## Every schedule of a rushing liar

We meant to write this for the model checker too. But the order of comparisons, coins and verdicts lies in how four threads of a member wait for each other, and a model
would have had to assume just that.

| Option | Verdict |
|---|---|
| A model of the threads | Checks what we believe. |
| Explore the interleavings of the real threads | Far too many, and needless: each thread reads given links in a given order, so they form a Kahn network, and only the most that can be sent matters. |
| **Replay a recorded attempt, and keep back one message at a time** | All schedules, on the real code. |

The liars' messages are all there from the start, which is more than they could do. The hard part is to know that the honest members are stuck. A timeout would pass falsely on a busy machine,
and failing the withheld message aborts the member's other threads too soon. So the test reads `/proc` twice: if all threads sleep and none was scheduled in between, nothing more will happen.
All ten pairs in four scripts take 28 s of CPU.

With a comparison skipped, it finds break 1, and both coins that would come too soon. **Our first script hid one of them**: gates followed the shuffle, so they made everybody wait for it.
Then the check of the gates did the same. There are now four scripts, one with a shuffle alone.

## The replicated state

We use stateright, on the real `State::apply`. The first version only let the first of several like servers act. It visited 43,881 states for intake with two liars, and with
lost disks, or for the close, it had not ended after 100 s. The state cannot be permuted from outside. But a readmission takes back all that a server has said, so the
hash is now that of the state with all seven readmitted, and the sorted list of what each had said.

| Model | States | Planted in the model | Planted in the rules |
|---|---|---|---|
| Intake: two liars; a liar and lost disks; lost disks | 1,279; 2,978; 2,912 | Readmission withdraws nothing; pending books are erased | Four attestations admit |
| Close: an early book; a late one; both | 2,563; 1,244; 546,025 | Stale dates; forged readings | Two clocks date a book |
| A run of two attempts | 9,796 | A server erases what it attested to; seeds go out with the vote | A fixed result can be abandoned; late votes count |
| Two rival amendments during a run | 518 | A server keeps the charter that it started with | A former operator's vote stands |

All are found. The largest search takes 80 s and is not run by default, and the others take 15 s together.
**One planted mistake survived at first.** Late votes do harm only if the liars vote for the old attempt's result too, and our liars knew only the current one and a forgery.

**Refresh, snapshots and epochs came later**, since the two latest breaks lay there.

| Model | States | Planted in the model | Planted in the rules |
|---|---|---|---|
| Refresh: two books in three nights; three in four | 34,558; 812,234 | Every book's seeds are erased; statements keep the old mask; a book is refreshed only once | A refresh does not wait; a book may leave out a run before one; a late book is not covered; a snapshot forgets that one is wanted |
| A change of epoch, with a third liar | 8,400 | Servers sign proposals; three peers are enough for a snapshot; their epoch is asked too early; the former operator is forgotten too soon | Three certify an amendment |

All are found, and neither model found a fault. **One flaw that we planted was none**: a committee that keeps the seeds which it dealt before a replacement. The replacement asks for a refresh
of the *open* run, which comes after the one in progress, so those seeds go anyway. The larger search of refreshes takes four minutes, and is not run by default.
The model of epochs is the weakest, since the log's tasks are not a function that a search can call: only its certificates and its count of restarts are the real code.

None of these checks found a fault in the system as it was. The faults of [the fifth review](protocol-review.md#the-fifth-review) were all in parts that they do not model:
the log's snapshots, the evidence against committees, flow control, and the bytes of a deposit.

## Timing

The test runs an empty night and a full one of the same shape, in a random order, 120 times, and counts for each phase which was slower. A sign test needs no quiet machine:
noise can hide a leak, but cannot fake one. A planted phase that takes a tenth longer must be found.

It has four firms with 32 slots a side. The planted phase sleeps for 10 ms or for 11. We ran it four times.

| Machine | The planted tenth | Highest score of a real phase (5 is a leak) |
|---|---|---|
| Shared, with nine times more runnable threads than cores; four nights at once | **Missed** | 1.6 |
| Six cores of its own; one night at a time | Found, with a score of 10.8 of a possible 11.0 | 2.9 |
| One core of its own, twice | **Missed** both times, with 3.5 | 3.3 and 2.4 |

After the first we planted 50 ms in 500 instead. That proved nothing, and the millisecond is back. We had guessed that one core would be the quietest machine, but five members then wait for each other.

On six cores (15 minutes, at 89f228f):

| Phase | Full ÷ empty | Not excluded | The least slowdown that would have shown |
|---|---|---|---|
| PDHG | 1.01 | 0.97 to 1.05 | 3% |
| Upper bound | 1.02 | 0.99 to 1.10 | 2% |
| Settlement | 1.02 | 0.96 to 1.06 | 4% |
| Rings | 1.01 | 0.94 to 1.09 | 6% |
| Final check, join | 1.01, 0.99 | 0.89 to 1.15 | 10% and 13% |
| Pair netting, carry forward, distribution | 0.98 to 1.00 | 0.85 to 1.27 | 16% to 18% |

**So the control flatters the test.** A sleep has almost no noise of its own, and a phase of five members' threads has much. A tenth would have shown in the four long phases, and not in the five short ones.
The upper bound's 2.9 did not come back on the other machines (−1.3 and 1.1), nor did pair netting's −3.3 (−0.7 and −0.2). It compares one pair of economies, by one member's clock, and says nothing of a
leak that is a few microseconds, or that shows only at a larger size.
