# The committee that has wasted least sits

**The problem.** Two liars could add 36 minutes to a night, by calculation. An honest server that kept going away could stop a run for good, and a wrong MTU on two links spoilt 16 committees.
Each earlier attack had been met by a mechanism of its own: doubled timeouts and their allowances, strict runs, head starts, patience, offers to take over, votes on pausers and stragglers, and intervals that grew with a committee's age.
[The rule](../../docs/failing-servers.md#the-rule) replaces them all.

## The argument

Nothing that is opened, checked or dealt has changed. A checkpoint or result still takes the votes of all five, an attempt is still bound to five fresh nonces, and erasing still waits for the log. What follows bears only on time.

1. **Liars cannot hide waste.** A saved interval is booked by the medians of five reports, which lie between honest ones ([that was not enough](why-liars-halved-the-pace.md#the-middle-of-five-is-the-liars-choice)). Lost time is booked by the *largest* report that a member of that committee gives with its next `Ready`.
   Of five ready servers at most two stood by and two lie, so one is an honest member.
2. **They cannot add to the waste of honest five who get ready within 30 s,** since only members report. The one other charge is for a committee that cut another's time and then missed the selection.
   That takes three votes, so an honest server has waited 30 s, and eight times that committee's waste. Stand-bys that need two minutes are charged 11 s in all, which loosens the pace by 8%.
3. **Overstating gains nothing.** It raises only the waste of committees that hold a liar. The grace and the pace follow the *least* waste among those that are there, which is no more than that of the honest five.
4. So while the honest five are there, another committee is selected only if it has no more waste than they do, and leaves a grace above that. Its last attempt can add a set-up and two intervals. A night is the allowed time, the reserve and all waste.
5. **A run gains ground on any machines.** Each failure adds to the least waste in time, so grace and pace grow until some committee saves work: up to 153 s of silence, and 226 times the timetable.

A failed check rules a committee out only for a minute of waste. So a liar has further tries at a check if the honest five waste that much, as it had after a refill of the old list.

[Cheaper takeovers](cheap-takeovers.md) have since shortened the set-up, changed the waits of point 2, and brought back the swap of a slow member.

## What the search changed

`tests/clocked.rs` plays the real rules by a clock, and `tests/longest_night.rs` climbs from the plain plans to worse ones. Each row adds one change to the row before. The figures are what two liars add to a later night, near and far.

| | The plain plan | The worst found |
|---|---|---|
| As first written, with a margin of 7%. A part of an interval got a first night's time, as it always had | 32% and 21% | 37% and 26% |
| It gets the later night's time. (The near night was also refitted to measured ones.) | 22% and 19% | 30% and 32% |
| The liars also hold back a checkpoint while the circuit does the next interval | 25% and 22% | 31% and 33% |
| *Tried:* a turn ends 2.5 s above the rival, and not 1.5 | 26% and 22% | 29% and 33% |
| The pace is kept for 200 sections of a night, and not 20 | 26% and 26% | 26% and 27% |
| **A margin of 5%** | **23.5% and 24.1%** | **23.8% and 24.3%** |

**The worst plans made the honest five fail.** They emptied the reserve, and had the honest five take over where a section's steps are slowest. Those were replaced, and every committee of the liars had a second turn. More tolerance hardly helped, since liars take it twenty times. Knowing the pace did.
The plain plan rose with it, because the liars now find the slowest step.

Other things that we first got wrong:

- **A bank for each committee.** With one, the first committee needs a head start and so does its successor after a crash, and liars collect twenty. The reserve belongs to the night, so they get it once.
- **Loosening the pace by a tenth for each 10 s of level.** On machines that were 2 or 10 times slower for no visible reason, changes added 32% and 51%. With the square of the level they add 20% and 17%, and one mishap of the honest five gives liars less.
  The old rule was better here: it tried each committee once, where this one takes two to five rounds.
- **Charging every committee that misses a selection.** It is needed against stand-bys who report and never come. But it charged the honest five for each absence of a visitor, and only 11 of 30 visits saved work. Now only a committee that had lowered the level is charged.
- **Waiting for a stand-by only as long as the waste differed.** A review showed that liars could keep that difference small, abort whenever the stand-bys had a large checkpoint to fetch, and have the honest five charged each time.
  With a fetch of 30 s they gained 2.3 times the timetable for the rest of the night. `tests/late_stand_bys.rs` plays that.
- **Paying off waste with the loosened pace.** Five servers that needed a long grace then paid it away, and failed again and again. Only work that keeps the timetable pays off.
- **Going by the latest round trip.** The model has no noise in it, and real liars found it at once: on a busy machine one measurement was 2 ms too long, and they took 85% of a later night without leaving evidence. With the shortest in five minutes they took 3% and 9%, on two nights.
- **Checkpoints in the background opened a hole.** A liar could hold back its part in one while the circuit ran on, and throw the whole night away at the end. The circuit now waits for the seal once the next interval is over.

**A set-up was then measured at 10 s nearby, where the model had 3.** With that, two liars add 33%, and `two_liars_add_a_quarter_at_most_to_the_night_that_was_measured` is expected to fail.
An early successor would not be enough by itself. The set-up must become shorter.

## Pauses and lost packets

Waste alone never removes a server that pauses for 2 s in every 10 from a first night, whose timetable has 30% to spare. So a member's silences add up, and the second such pause ends the attempt as a death would. That loses an interval, which the old votes did not, but intervals are now short.

A link that loses only large packets passed heartbeats, so all five were merely late and nobody was named. Every fifth heartbeat now fills a jumbo frame, which costs 74 kB/s a member. A member that hears hardly anybody blames itself.

Five more nights of a few firms, on seven real processes in a network namespace, with a load of 200 on 32 cores:

| Fault of two servers | Committees spoilt |
|---|---|
| They lose packets of over 8,000 bytes | 2, in 7 s. It had been 16 |
| Their packets to one member are dropped | 2. The first took 44 s, since its heartbeats still passed |
| Each sync takes 3 s | 1, after the reserve |
| They stop for 5 s in 9, and for 4 s in 11 | 2 |
| They are dead, and a third stops for 10 s in every 25 | One for each absence. Every visit saved work |

**One thing is worse.** A member that is merely slow used to be named by the others and swapped out, with no work lost. Now it stays if the timetable allows that, and otherwise takes up to three changes, each of which may lose an interval.

## What we did not build

| | Why not |
|---|---|
| Checkpoints that count without the log | The circuit does not wait for the log. A change of committee needs the log anyway, and the votes for the last checkpoint are ahead of it there. So a second path would save no work. |
| Voted ticks | Members report times with votes that they cast anyway. |
| A successor that sets up during the grace | It would hide 3 s of each failure: 3.5 points near and 1.9 far, by calculation. Three or four servers would be in both committees, with two routes in memory and on the link. |

## The log of f74d5809

Each start applies the log again, and the new rule would select other committees from the old votes. A published run could then get a second result.
We weighed inferring the outcome from the old votes for a result alone. That cannot give the same state as an old snapshot, in its aborts and its evidence, so servers with different snapshots would part.
So `run/former` keeps the counting of that release, without its timeouts and duties, and a test pins the bytes of the states that 20,000 random moves lead to.

The old votes count until the new rule first selects a committee. That takes five servers, so two liars cannot void them early, and afterwards no five are left to cast them.
A server that still runs f74d5809 after that cannot follow the log, and must be rebuilt. To spare it that, the new votes would have had to wait for an amendment, with the old watchdog kept until then.

## Small nights on real processes

Single nights of 4 firms on seven real processes, in the development profile. They shared six busy cores, so each layer was made to last 5 ms. That gives a night of 102 s, with intervals of 3 s and hardly any set-up.
Every night gave the setoffs of its rehearsal.

| Fault | Committees changed | Seconds more |
|---|---|---|
| None | 0 | |
| A member freezes for good | 1 | 5 |
| A member is wiped and restarted. It served again after 2 s | 1 | 5 |
| A member pauses for 2 s in every 10 | 1 | 7, however long the night |
| Two liars play for time, on a later night | 10 | 75: the reserve, 9% of the night, and about 4 for each change |
| The same on a first night, whose timetable is very loose at this size | 20 | 440, with 7.5 for each change |

```sh
cargo bench -p gridlock-adversary --bench faults -- --firms 4 --layer-ms 5 all-well frozen wiped pausing for-time
cargo bench -p gridlock-adversary --bench faults -- --firms 4 --layer-ms 5 --later for-time
```

At full size each change also costs a set-up. Nothing here has been measured on separate machines.
