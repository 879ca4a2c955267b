# Bugs found by liars

The server and the runner were read by a model that wrote neither, with one question: what can two servers and their
firms do? Each suspicion then became a named lie in a real process ([lying servers](../../docs/lying-servers.md)).

No attack made a wrong result, a fork or a leak. Everything that arrives is checked against a hash, a commitment or a
signature, and that held. What broke was around the checks: when files are erased, who gets a turn, and whose word
an operator sees. All times below are from a machine with ten times more work than cores, so they compare nothing.

## 1. A late vote could fix a result that honest servers had erased

**The worst one: the run, and every run after it, was stuck for good.** Found by reading.

A member pinned a checkpoint's files while it waited for the other four votes. The pin went when it gave up after
30 s, or restarted. The keeper then erased the files, since the log did not name them. But its *vote* stayed in the
log. Two liars hold back their votes, wait for the erasure, and vote ahead of the complaint. The checkpoint now
counts, the one before is erased everywhere, and a seed whose holders were the two liars and that member is gone.

Two tests in `crates/runner/tests/runs/liars.rs` play this, one for each way to lose the pin. Both hung, with an empty
`keys` folder on the honest member. The `sandbagger` tries it on real processes, where it has to win a race.

| Fix | |
|---|---|
| Hold the pin until the log has ended the attempt | Does nothing for a restart. |
| Void a server's votes when it is readmitted | Does nothing for giving up, and ties the run's rules to the log's. |
| Keep the checkpoint before as a fall-back | Needs a vote on going back, and a result has nothing before it. |
| **Keep whatever the log shows that we vouched for** | Chosen. It follows from the log alone. |

That fix was not whole. A host may still commit a vote that was in flight at a restart, and e9b9f2f closes that too.

## 2. False certificates stopped the log

Suspected on reading that nobody is ever shut out, and confirmed by the `flooder`: with two of them, the log of seven
running servers was still at height 1 after 75 s. A minute later one honest server had written 318,000 lines of
warnings. The library reads certificates before votes, and spends a full verification on each. It
expects a sender to be disconnected after the first false one, and we only logged its name.

The first fix ignored such a server altogether for 5 s. The same test stalled again, at height 10, when one honest server
slept: four voters were left. The promises allow that, with three servers faulty, but a server with bad memory should
not lose its good votes. Now only its certificates and backfill are ignored, and each peer has its own share of the
queues, so that a flood of votes crowds out nobody. The unchanged test then passed in 23 s.

## 3. A stand-by could strike the honest committee

The bound of 20 strikes rests on the honest committee never failing. But the run port hung up on its oldest unfinished
handshake whenever there were over 256, and one failed call strikes a committee. A firewall does not help against
a server that it must admit. Found by reading.

The first fix displaced calls from the busiest address only. The `jammer` still won: the honest five were struck for
`could not be reached`, and the run took 35 strikes. The machine had counted 140,000 overflows of a listener's
backlog. Starting a thread for each call was slower than calling, so the kernel dropped honest calls before we saw them.
So an address got 256 places, and further calls were closed at once, without a thread. The test passed once, and in the
next campaign failed again with 32 strikes: one thread took calls against two that made them, and the kernel repeats a
dropped call only twice in a timeout. Now four threads take calls, and a caller tries afresh after 150 ms, growing by
a quarter. It has since passed twice out of two, which is thin. A flood that outruns `accept` is for the firewall.

## 4. A liar chose what `gridlock status` showed

It showed the status of the middle server, sorted by progress. When all are level, that is server 4. The `framer` at
server 4 made it print `server 2 was caught lying, and must be switched off` in place of the strikes. Nothing in the
protocol is harmed by that, but an operator who obeys removes a third server. Now strikes and committees are shown only
as three servers report them alike.

Trying the operators' pages against real liars also showed `choosing a committee` while the run was in truth waiting
for servers, every committee on hand having failed. It now says so.

## 5. Slow sources kept being asked first

Found by reading, and not measured at a size where it matters. Blocks, books and files were fetched from the peers in
rotation, with a grudge against those who failed or took over a quarter of the limit. A liar who stays just inside keeps
its turn, and may take 75 s for a 300 MB part of a checkpoint. For files it was worse: an honest peer that merely lacked
one earned the grudge, which moved the liars forward. A stand-by that lags cannot be seated.

Any threshold has a just-inside, so there is none now. The peer that has cost the least time so far is asked first.
At whatever pace a liar answers, it costs as much as one honest peer does, plus one answer.

One answer is too much for a block. With every lie at once, the honest committee was struck because the censors' victim did
not call in time, and the night took 27 strikes. The jammers may have done that, but so can a dripper who sits on a withheld
block for 4.7 s of the 5 s. A second peer is now asked after 400 ms. With both fixes the test took 15 strikes.

## 6. The honest five were struck once more while connecting

Found when the whole campaign was repeated, with twelve times more work than cores. With every lie at once the night took 21
strikes: the seventh committee was the honest one, and the censors' victim did not call a jammed member within 5 s. One miss puts that committee behind
all the others, so the limit was in the wrong place. Members have only just reported ready, and patience then is cheap: connecting, and a member's first
heartbeat, now get four timeouts, and a call that hangs is made afresh. The price is 20 s and not 5 for a server that freezes at just that moment.

That was not enough: the unchanged test failed again, this time with the caller giving up. We had not logged why. Any error but a timeout ended a
call for good, and the listener's backlog was the default. Now only a refusal does, the reason is logged, and the backlog is 4,096. We changed both
at once.

The logs of the next try showed that this only waited out the trouble: calls to two jammed members still ran into their 5 s. The jammer resets each
call once it has made 512 more, which freed that call's place, so the 256 places of bug 3 never filled and **every call still got a thread**. Now a call
that fails its handshake keeps its place for 5 s, so an address gets about 50 threads a second. With seven servers and two jammers on two cores, one run each:

| | Time to connect a committee, for each member | |
|---|---|---|
| Place freed at once | 1.7 to 2.0 s | 5 figures |
| Place kept | 0.13 to 0.84 s, and once 3.3 s | 15 figures |

With that, every lie at once passed four times out of four, three of them confined to four cores, in 3 to 7 strikes. Those runs cannot tell the three fixes apart.

Two of the runner's own tests (`two_crashes_cost_a_segment_each` and `a_member_that_cannot_write_is_left_out`) had failed in the same way without any liar,
when all connections had 5 s together. Each now passed three times out of three on three cores shared with 24 busy loops.

## 7. A server vanished: not explained

In one try, an honest server's process was gone without a word. It is the one that the test freezes. It was serving just before, and never logged
again. That rules out a port in use, and a panic or a halt, which print. The kernel had killed nothing for memory and reported no fault. What is left is a signal from
outside, on a machine that was shared, but we cannot show it. It did not recur in 58 freezes under jammers and flooders, after which the server had
164 files open of 20,000. The testbed threw away the exit status. It now appends it to the server's log.

That status later showed [frozen servers dying of `SIGHUP`](bugs-found-by-faults.md#faults-of-the-test-itself) when the shell that had started a test ended. It fits this case too, though it cannot prove it.

## Mistakes in the tests

- Every lie at once hung before the close. We suspected the log and its vote stamps, since two servers had fallen back on snapshots. But their heights showed
  over 20 blocks a second, and under flooders two snapshots are only a few blocks. The test waits for a book that three honest servers and both liars hold. A liar with
  `false-receipts` answered at once and tried only once to store it, so a liar that lagged behind the enrolment never vouched, and the honest rightly never admitted
  the book. The hang did not recur in 100 starts. With one liar frozen during the enrolment it came three times out of four, with the same honest logs. The liar now
  tries until it has stored the book: no hang in four. The liars' logs of the first hang were lost, so that this was its cause is an inference. The test is unchanged.
- After the simulator's twins turned out not to equivocate, we counted for the real `equivocator`. In a night of 5 s the server that is shown both versions got 14 second
  blocks and 115 contradictory votes. The stamps cannot hold those back, because the lies are added after them. No test asserts this.
- The `dripper` test demanded a strike by the throughput floor. Once slow committees were relieved at a checkpoint, the drippers were gone
  before that, with no strike at all, and the test failed. It now accepts either reason. A new one, in which they never vouch, demands the floor.
- The first `two-faced` liar lied only as the king of a layer of gates. A small run has no such kings, so it never lied,
  and the test failed for want of a strike. It now lies in any king's answer. The test is unchanged.
- The port's own test waited for the flood's *first* call to be hung up on, which only the first fix does. It now waits
  for any of them, and asserts the same.

## Attacks that failed

| Attack | Why |
|---|---|
| Admit a book that too few hold, or two under one number | Five must name the same book in the log, and an honest word is withdrawn before its book is erased. |
| Stop a run with nonsense in a book | The circuit gives it capacity 0, that night and as a standing book the next. |
| Get the 21st seed by "repair" | A peer leaves out every pair that the asker is in. The snoops got the other 20. |
| Lead a returning server to a false snapshot | It takes three peers to list one. |
| Replay an attempt to a rolled-back server | Its nonce was never on the disk. |
| Prune the log under a returning server with junk | It caught up in 30 s at most. Not tried with a full-size ledger. |

## Not fixed

- **Three faults can strand a run.** Until the stand-bys have copied a checkpoint, a seed may have one honest holder. If its
  disk is lost then, while two lie, nothing falls back to the run's input.
- **Twenty strikes are not free.** Two liars who also play for time can [exceed the 40 minutes](../../docs/failing-servers.md).

A liar who is slow toward one member, and timeouts that outlast their cause, were on this list. They are
[mended](../committees/committees-and-strikes.md#pace).
