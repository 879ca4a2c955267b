# Committees and strikes

**The problem.** The protocol on shares is secure with abort: any member can stop it, and nobody can tell who did.
Yet the run must finish when two of seven servers crash or lie.

## Five of seven, and no blame

All seven could compute with a cheaper check, sending 11% less each. But then every pause stalls everybody,
dropping a silent server makes that check unsound, and going on needs a protocol that proves blame. With five, one of
the 21 committees is all honest, so it is enough to try them in turn and never to try a failed one again.

## Choosing the next committee

| Option | Two servers dead | One liar | Verdict |
|---|---|---|---|
| A fixed order of the 21 | up to 20 failures | 3 failures | Crashes are the common case. |
| Order by who seems reachable | a few | 3 | Servers see different things, so the views must go through the log anyway. |
| The first five to report ready | one for each crash | 15 | A quick liar sits in every committee. |
| **A roll call: the best committee at once, a lesser one when three are tired of waiting** | **one for each crash** | **3** | Chosen. |

The roll call paid for itself three more times. `Ready` carries the nonce, so the attempt's id needs no round of
signatures. A server says it only with its shares in memory, so a committee never waits for a disk or a download.
And a pause needs no code: with four ready, nothing is seated.

Every decision is a tally of single servers' entries. We had planned to gather five signatures on a checkpoint and
log them as one, but then somebody has to gather, and may fail. Votes cost five small entries instead of one.

**Suspicion** is 4 for sitting in a failed committee, 1 for being accused, and 8 for being named slow by three. The
first weight makes the pairs left out disjoint, which bounds one liar at three failures whomever it frames; a
property test plays that. The list is refilled, and timeouts doubled, when no untried committee is *on hand*. Waiting
until it is empty would deadlock with two servers dead and the only committee struck once.

A member that gives up keeps its sockets open until the log has its complaint. Otherwise the others would see it hang
up and accuse it, and operators would read the echo instead of the cause.

## Slowness

A timeout on each message is wrong twice over: an honest peer may compute for seconds, and a liar can answer just in
time for ever. So heartbeats detect silence (5 s, well above the 2 s pauses that must be survived), and a floor
detects dripping. Only bytes and messages that *we* send earn time, since the circuit fixes their number.

Two mistakes in the floor, both found by reading: files served to peers counted as progress, so a liar could have
earned us credit by fetching; and messages were counted by the channel with the highest total, so a long phase on
another channel earned nothing.

**Stragglers: a wrong guess, found by a fault test.** We first blamed the member whose message came last. The test
in which one member sleeps 5 ms before each send finished with no swap at all. Those whom the sleeper served last
were late themselves: over 9 s, one member had waited 2.4 s for the sleeper, and 2.5, 2.2 and 1.7 s for the three
innocent. But the sleeper had waited 0.07 s in all, and each of the others 4 to 9 s. The one who sets the pace is the
one who never waits. Heartbeats now carry that figure, and the unchanged test swaps the sleeper once and loses no
segment. A liar can misreport, so the old rule stays as well. In a healthy committee on 600,000 invoices each member
waited two to three times as long for its next neighbour as for the others, so the old rule does name innocents, but
each a different one, and a swap takes three votes.

The k-th swap of a run must be earned by k checkpoints, because each costs a set-up and pauses may roam.

## Seen on seven real processes

1,000 firms and 30,000 invoices, on the baseline circuit. Every output equalled `rehearse`'s. The machine had a load of
100 on 32 cores, so the times are left out.

| Fault, from outside | Segments redone | Swaps |
|---|---|---|
| A member killed at 30%, another at 60% | 2 | |
| Two members killed together, one back with an empty disk, then a third killed | 2 | |
| All seven killed at 40% and restarted | 1 | |
| A member stopped for 20 s | 1 | |
| A member stopped 2 s in every 10 | 0 | 1, after 16 s |
| One server after another stopped 2 s in every 3 | 0 | 3 |

From a kill to the next committee took 1.1 and 2.3 s, of which 1 s is the wait for the dead server.

**A test that was wrong.** The tests with liars assumed that the first committee is a fixed one. It is the first five to
be ready, so one of them failed with, as far as we can tell, no liar seated. They now start two honest servers late, so that both
liars always sit.
