# A takeover must be cheap

**The problem.** On a full-size night a dead member cost 22 and 26 s, and two liars can cause twenty takeovers.

**The question for seven machines:** what does a dead member cost at full size, and where does the time go? One member needs 12 GB and eight cores, and the first touch of memory depends on the virtual machine, so one host cannot tell.

## Where the time went

The logs gave 2.3 s until the next committee was selected, and 15 s of set-up in its first step. That sent 1.1 GB in 290 layers, which explains only 7 s.
A profile showed the rest: a third of the processor time went on the kernel's clearing of fresh pages. A rented machine touches new memory at about 0.3 GB/s a thread.

| Change | What it gains by itself |
|---|---|
| A stored forest is restored by one route, where it went through its guard and made its tour again | About 265 MB and 100 layers for each of up to two forests, by count |
| The capacities of the receivables are in the checkpoint | 95 MB, by count |
| Members keep their freed pages after a failure, and stand-bys keep two thirds of a member's memory touched | With the two above, the set-up fell from 15 s to about 6.7 s |
| They hold it in blocks of 256 KiB. **We first used 64 MiB,** and the allocator left a third of its address range untouched between those, which cost the newcomer 1.5 s | A test program's next 2 GB touched nothing new, where they had touched 770 MB |
| The graph's public tables are made side by side, and those of the slots only when they are needed | Up to 0.7 s on one host. With the row above, and at a quieter hour, the set-up took 4.7 s |
| Stand-bys fetch three small files at once, and nobody waits for a server that takes no calls | The selection took 1.5 to 1.6 s. The last 0.7 to 0.9 s came after all six were ready |
| A resumed join moves one level's rows while it opens the next | Not timed. Doing the levels again had taken up to 7 s |

What remains is the graph's route: 128 columns of tags and the destinations, on six million rows. It lives in the keys of the committee's ten trios, so a new committee needs its own.
A successor that sets up early would hide only the grace of 3 s, since liars give no earlier warning, and three or four servers would hold two routes.

## A dead member, at full size

One trial each, in the descent, on seven machines of eight cores in one region. In seconds:

| | Until it is noticed | The selection | The set-up | Work lost | In all |
|---|---|---|---|---|---|
| Killed, before | | 2.3 | 15 | | 22 and 26 |
| **Killed,** in a step of 2.8 s | 0.4 | 1.1 | 4.7 | 1.7 | **7.9** |
| **Frozen,** in a step of 6 s | 2.9 | 1.6 | 6.0 | 4.1 | **14.6** |

The set-up is the first interval less what the same kind of step had just taken. So the aim of 8 s is met only by a member whose connections break, in a short step.

## A starved machine

In the first trial, the hosts of two servers took up to five of their eight processors away in the middle of the join. The rule did what it promises for two faulty servers: it went through 14 committees in under three minutes, until it had the other five.
But each knew very well that it was the slow one. So stolen time now counts as processor time, a member that is far busier than the others makes way at a checkpoint, and after a failure a starved one asks to stand by.

**That does not help if a starved server is needed.** In the second trial two liars played for time, and two honest servers lost over half of their processors. With the reserve spent, the quick members were 3 s behind before the set-up was over, and gave up.
Eleven committees failed in two minutes, the honest five among them, and we ended the trial there. The rule then loosens the timetable, but first gives liars a second round.

## Small nights on real processes

Single nights of 4 firms on seven processes, which shared six busy cores, [as before](least-waste.md#small-nights-on-real-processes). Every night gave the setoffs of its rehearsal.

| Fault | A layer | Committees changed | Seconds |
|---|---|---|---|
| None | 5 ms | 0 | 96 |
| A member freezes, or is wiped | 5 ms | 1 | 101 each |
| A member pauses for 2 s in every 10 | 5 ms | 1 | 102 |
| None | 10 ms | 0 | 191 |
| The same pauses | 10 ms | 1 | 209 and 210 |
| None, with 30 firms | 5 ms | 0 | 138 |
| The same pauses, with 30 firms | 5 ms | 1 | 144 |
| All seven are twice as slow as the timetable. Their layers take about 710 s | 38 ms | All 21, with no abort | 827 |
| Two liars play for time, on a first night | 5 ms | 20 | 456 |
| The same after a healthy night of 103 s. They overshot the timetable, and lost their later committees | 5 ms | 3 | 157 |
| The same after one of 92 s, once they kept 20 s of the reserve in hand | 5 ms | 10 | 184 |

## The argument

**What is opened.** A resumed forest opens one shuffled permutation where it opened that and a tour. [The forest's page](../../docs/forest.md#conditions-and-where-they-are-kept) has the condition.
The five parts that are vouched for have numbered names and are written together, so any two stores share all of them or none. The part with the bare name, which could be another forest's, is not vouched for.
The flags are in the public catalogue, to which all five members attest. Nothing else that is opened, checked or dealt has changed. The rest bears only on time.

1. **A bottleneck and a starved server name only themselves.** Two liars can pull the middle of five loads down to the least honest one, and so have a sound member named, but they sit in the committee that is charged. The name breaks ties for that night alone.
   A swap needs a new name, and a committee with no waste and none of those named, so there are two a night at most. It is booked like any handover, so it is one of the twenty.
   A review found both wrong as first built: the name was kept for 30 nights, and stand-bys who never came could have one member swapped out all night.
2. **The first interval is let off only where the log books it.** Members still give up at the same moment, so liars gain half a grace. They get that only after a handover, which has cost the night two intervals less than an abort.
3. **A server that takes no calls is not waited for** only if three servers find so, all others are ready, an untried committee is among them, and no better one was expected. So a flood can change the order of the twenty, and not their number.
4. **The long wait and the charge for absence now go together:** both apply only if the committee on hand is no better than the last one was. With all seven there, that is always so.
   Before, a liar who reported and never came could have a returning server's whole visit spent on waiting for it. The model found that once the first timetable was tighter: 1 of 30 visits saved work.
5. **That wait has the time to copy the checkpoint in it,** so it grows by five times the waste and no longer by eight. With eight, slow honest servers passed or failed their two-hour test by the choice of an unrelated constant.
6. **A first night's timetable doubles by a level of 20 s.** The level is zero until the honest five have been late themselves.
