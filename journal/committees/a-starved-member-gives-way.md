# A starved member gives way

10 January 2027.

**The problem.** On rented hosts one member often loses 1.5 to 4 of its 8 cores to its host, mostly while it works. The committee then runs at about half the pace, while two stand-bys idle.
In [one full-size night](../measurements/where-the-time-goes.md#the-night-after-them) server 4 lost 2.0 cores for 28 minutes, and the others 0.8 at most. Nothing replaced it. A first night's timetable is generous, and
the log's rule for a bottleneck wants twice the middle member's busy time, summed over the whole attempt. That member was busy for 4.4 cores, against 2.9. [Sparing it](../trips/sparing-a-slow-member.md) wins back only a part.

## The rule

Each member measures what it loses of its processors, in periods of 10 s: the time that its host steals, and its threads' wait behind other programs. The figure rides on the vote after each step, which gives all five the middle one.

A member asks to be replaced at the next checkpoint if

1. it lost over a sixth, and over twice the middle figure, in each of the last three periods;
2. over a minute of the night is left, at this committee's pace;
3. the log would then select five who have wasted nothing, hold nobody who is known to be starved, have never been late together and are not much further apart; and
4. the newcomer takes a call.

It asks by reporting the greatest possible busy time with that checkpoint. The log's old rule then takes it for a bottleneck and hands over, which loses no interval.
The code is in `crates/runner/src/measure/starvation.rs`, and `Committees::successor_without`.

| Option | Verdict |
|---|---|
| Complain of a local fault just after a checkpoint, as [first proposed](../trips/a-shorter-full-size-night.md) | That is an outage, which counts against the server for 30 nights. Within the night it weighs as much as a crash, so a server that had really failed would be seated again. Workers would test their links, and operators would read of an error. Nothing would bound the changes. |
| A new vote, or a window in the log's sums | Servers of 63808975 would select other committees from the same log. It needs a new version of the charter. |
| Count stolen time several times in the reported busy time | The log sums over the attempt, so a member that was sound for half an hour would stay for about as long again. |
| Let the peers judge by their pings, as for sparing | Two liars and one honest vote could push out a sound member. A slow answer may also be a long route. |
| Read the peers' loss from the log's reports | Those have it only in one sum with their work. |
| **Ask by the report of a bottleneck** | Chosen. The log, its messages and its bounds stay as they are. |

**Wrong guesses.** We first wanted the successor to be no further apart at all. On real processes nobody then gave way: busy machines measure some milliseconds too much, and those with the worst figures are the ones that stand by.
The log also seats both stand-bys after a handover, if it can. Its slowest link may now be longer by a quarter and 8 ms.

Two who asked at the same checkpoint took two changes in the simulator, since the log names one. A member that has asked now also votes `Starved` in the selection.

## The argument

1. **Nothing new is opened, and the log cannot fork.** No entry is counted differently and no stored format changes. The vote between steps has one more byte, and only members with the same circuit can connect.
   That byte is a share of the time of an oblivious circuit, like the processor time that the log already has.
2. **Committees do not flap.** The log hands over only for a member that it has not named tonight, and only while five others are present who were not named. So there are two such changes a night at most, and none with five servers.
3. **Slowness that three members share changes nothing,** since the middle figure is then one of theirs.
4. **No night stalls.** The report comes with a checkpoint that all five attest as before. If the log does not act on it, the committee goes on. If the newcomer dies within the seconds after its call, the selection waits for it
   as after any handover, for 30 s and the time to copy, and seats the same five. Each stand-by that drops calls holds the committee for 0.2 s and four round trips, once in 10 s at most, while a member is starved.
5. **The member loses no standing.** Its name breaks ties for that night alone. Its committee is booked like any that hands over: 3 s of waste, and late until it finishes a later night.
   Condition 3 keeps the rule from marking the last committee that has never been late, so it never refutes the timetable or lets two known delayers back in.
6. **Liars in the committee gain nothing.** Any member could always report any busy time. Two who claim to lose nothing pull the middle down to the least honest figure, but a sound member still needs to have lost a sixth by its own measure.
   Two who claim much keep a starved member in their own committee, which they could slow anyway. Either way they sit in the committee that is charged.
7. **Liars who stand by gain what a mishap of the honest five gives them.** If one of those five is starved, or is flooded until its host takes a sixth away, an unknown liar gets a seat, and the five have wasted 3 s.
   The bound on a night assumes five sound servers, and a flood could already make a member a bottleneck or late. It is still twenty committees at most, each with 3 s more.

## What it does not do

- A third starved member stays, even if the first two have recovered.
- A stand-by's host is not known to be crowded until it has sat, since idle processors are hardly stolen from.
- It sees neither an operator's workers nor the quota of a control group.
- A handover marks its committee as late, and `gridlock status` lists the pairs that would explain that. To leave that out needs a new version of the charter.

## Trials

`testing/simulator/src/starved_hosts.rs` plays nights of some minutes in simulated time, and `crates/rules/src/run/tests/giving_way.rs` checks the foreseen successor against the log after 500 random histories.

Seven real servers cleared a `market` of 700 firms in the development profile, on three cores of a busy machine ([the script](a-starved-member-gives-way.patch), with `FIRMS=700 ONSET=5`).
One member had a core to itself, and six busy loops came to it after 6 s. The build without the rule differed in one line. Every night cleared the cents of its rehearsal.

| | Seconds until the result, in two nights | Changes of committee |
|---|--:|---|
| No loops | 161 and 105 | None |
| One member is starved, without the rule | 291 and 293 | None |
| **The same with the rule** | **170 and 143** | One, 31 s after the loops came |
| Two loops on each of the three cores, once | 229 | None |

Other work on those cores came and went, as the first row shows. With 2,000 firms the member gave way after 39 and 40 s. With 3,000, the log's older rule named it after 84 s.
These are waits behind other programs. Stolen time was played only in the simulator.

Another model has read the rule and the argument, and accepted them. The slack for distance came after that reading.
