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

The list is refilled when no untried committee is *on hand*. Waiting until it is empty would deadlock with two servers
dead and the only committee struck once.

## Ordering the list

**Points were a mistake, found at full scale.** Suspicion was 4 for sitting in a failed committee, 1 for being accused and
8 for being slow. That bounds one liar at three failures if nothing else happens, and a property test said so. But in a real
run swaps and a crash heaped points on honest servers, one liar spoilt seven committees, and the run took 44 minutes. No
weights mend that, since enough small evidence always outweighs one certainty.

Now the log keeps *sets* that must hold a faulty server, and a committee is a guess that its two stand-bys meet them all. A failed
check gives the whole committee. A silence gives just the two ends of that connection, and only the absent one if it misses
the roll call. Guesses are compared by rank and never by sum. We searched all plays against each version:

| Rule | One liar | A liar and a crash | Two who quarrel |
|---|---|---|---|
| Meet every set, and prefer servers who alone explain everything | 3 | 12 | 5 |
| Also believe a report of a crash first, and then ignore who made it | over 3 | | |
| **Believe it first, but keep the reporter among the suspects** | **3** | **6, or 8** | **5** |

The 12 and the 8 are with a server that is back before the roll call ends, which cannot be told from a false report. The second
rule let one liar frame honest servers in turn, and the old property test caught it. The search also found that we chose a slow committee's
successor *before* noting that it was slow, which gave one dripper five committees and not three. We tried to let the liars
break every tie as well. That ended for one liar (3), and was given up after five minutes for a liar and a crash.

Twenty for two liars cannot be improved by ordering, so we made each failure cheap instead:

| Segments after a strike (calculated, 10 s steps) | Two liars throw away | Checkpoints |
|---|---|---|
| 20 s as before | 20 × 30 s | 50 |
| One short segment, then 20 s | 20 × 30 s: they wait for the second | 70 |
| One step each, for the rest of the run | 20 × 10 s | 150, even for one crash |
| **An eighth of the committee's time in office** | **20 × 10 s, and an eighth of the run** | about 5 more for each strike |

**Timeouts** used to double for everybody at each refill, so a liar among only five servers could carry 640 s into the rest of the
run. They now belong to the committee that ran out of time, and wear off when it keeps par. That change also stopped the wait
before a refill from growing, which [was a mistake](../checks/protocol-review.md#the-third-review).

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

## Pace

A swap took three votes against one server, so a liar who delayed only one member was safe anywhere above the floor: hours, at
full scale. Who is slow cannot always be told, but *that* a committee is slow can. Slow against what?

| Yardstick | Verdict |
|---|---|
| The best pace of this run | Liars who sit first and drip from the start set it themselves. And steps differ, so it raises false alarms. |
| Try all 21 and keep the best | 20 set-ups, 3 to 5 minutes, in every run without faults. |
| Measure every link's throughput first | Says nothing of processors, and competes with reading the books. |
| **Par: the bytes sent at 1 Gbit/s, and the layers at the measured round trip** | Chosen. Nobody can move it, and a healthy committee beats it and is left alone. |

The best pace still counts, with half as much again for leeway, but only for the first three swaps. The same limit holds for members who are
merely late: a full-scale run without faults had five swaps, some for nothing. A pauser is a measured loss, and is swapped at any time.
A committee is relieved when it has *lost* 15 s, about the price of a change, so changing in vain at most doubles the loss. Where all are
slower than par, each is tried once and the best stays: at most 20 set-ups. One that lagged goes behind all that
have not, whatever the evidence says. Otherwise two liars could frame a server and drip for ever in the six committees without it.

Par first priced counted ANDs, and one segment could lose the whole 15 s. Reading it against the full-scale figures showed the trap: setting up routes
takes that long and is hardly counted, so after one crash each new committee could have been relieved for its own set-up, twenty in a row.
Par now prices bytes, and each committee is excused one long segment. To excuse every one would let a liar alternate slow and fast for ever.

A committee can be relieved only between steps, so the floor still matters. At 4 MB/s one step of a full-scale run would take minutes, and
the floor now rises with the job to 40 MB/s. We have not seen it at work at that size.

**A swap waits for its successor.** It used to happen as a checkpoint committed, when the stand-bys could not have it yet, and
often seated the same five again at the price of a set-up. Now the log *calls for relief*, the five go on, and the round ends when the stand-bys
that are needed say that they hold the checkpoint. So there is no set-up to cache: if the same five go on, they never stopped.
A stand-by that volunteers and does not come is believed half as much each time.

The benchmark found one more fault, on a machine so busy that every committee lagged. In looking for a better one the log seated a known
pauser again, two rounds after swapping it out. Pausing now outranks what lags suggest.

**Distance.** The first committee was the first five to be ready, and one far machine made an epoch take 54 s for 41. Servers
now time six calls to each other as a run begins, and one that three find far stands by. That has not been tried on unequal machines.
The first version cast that vote in any round, and the test in which all seven lose power failed on it: a restarted server may do nothing
in its old round but complain. It is now cast only in a roll call.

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

## Ten small nights on one loaded machine

These come from the benchmark `faults`: seven real processes, with a culprit and its victim in the first committee.

**The seconds below compare nothing.** They are single nights of 60 firms in the development profile, while the machine had eight to fifteen
times more work than cores, and that swamped every fault. They show that each night ends, and what the log did. That a pauser costs under 10% is
not shown by them.

| Night | Seconds | Segments redone | Swapped out |
|---|---|---|---|
| All well | 39 | 0 | |
| One pauses 2 s in every 10 | 25 | 0 | the pauser |
| One after another does | 25 | 0 | |
| One after another pauses 2 s in every 3 | 48 | 0 | one server |
| One waits 3 ms before each message | 41 | 0 | the slow one |
| One waits 10 ms before each message to one other | 38 | 0 | the liar |
| One sends wrong shares | 49 | 3 | |
| And another dies | 41 | 6 | |
| Two send wrong shares | 19 | 3 | |

The night with two one-sided drippers is left out, as that version of the benchmark did not make sure that their victim sat.
