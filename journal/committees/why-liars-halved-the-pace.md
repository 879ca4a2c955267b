# Why two liars halved a first night's pace

**The problem.** [At full size](../measurements/nights-on-the-mirrored-splitting.md#two-liars), two liars took 1,966 s for work that the healthy night beside them did in 1,014, and no committee was replaced for it. The model allowed them 1.39 times.

We replayed the reports of all members of those nights, interval by interval.

| Cause | Factor |
|---|--:|
| The healthy night's own timetable, over what it took | 1.51 |
| The busiest honest member beside the liars had more processor time than the healthy night's middle one: 572 s for 409. A fifth of that was taken by its host | 1.16 |
| The liars chose in each interval which honest member's timetable counted | 1.10 |
| The reserve | 1.01 |
| In all | 1.94 |

The model had five equal members, so it knew nothing of the second and third rows. Both hit later nights too. Two worse holes were not used in that night.

## The middle of five is the liars' choice

The log booked the median of the five reports of each interval. Two liars who report extremes make that the kindest of three honest reports, and may choose another member each time.

**They could also hide any delay.** An interval ends with a message from each member. Liars hold theirs back from two honest members for 15 s, and the third ends its interval early. It waits those seconds in its next interval, and then another is the early one.
In every interval some honest report has no delay in it, and that one was booked. Each member's watchdog starts afresh at a checkpoint. We found this by reading, and `uneven_reports.rs` shows it on the rules: a committee that ran at under a third of its timetable was not replaced. The liar's program cannot play it yet.

**Now the log also sums each member's reports over the attempt.** An interval is charged its median, or more if the charges so far would fall short of the median sum. It is given its median, or less if that would exceed the median sum.

1. After each checkpoint the charges are at least one honest member's time since the selection, and the time given is at most one honest member's timetable. Two liars cannot move a median of five beyond those.
2. No interval is charged less or given more than before. So liars hoard nothing by first holding the median sum to one side, and cannot record a section of the best night as quicker than it was.
3. Among five honest members, the median sum grows by no less than the least report and no more than the largest. So what is booked still lies between honest reports. Liars can overcharge only a committee in which they sit.
4. The sums are integers in the attempt's state, and end with it. Nothing that is opened, checked or dealt has changed.

| Timetable over the healthy time, replayed on the healthy night's three committees | Five honest members | With any two lying, before | Now |
|---|---|---|---|
| As a first night | 1.40 to 1.54 | 1.60 to 1.67 | 1.50 to 1.60 |
| As a later night after itself | 1.11 to 1.13 | 1.20 to 1.27 | 1.15 to 1.23 |

What remains is that liars get the slowest honest member's time. That member may really set the pace.

## A quick peer passed for a slow one

A probe counts its second half, and is cut down if the fourth best peer sent little in it. But a quick peer has sent all its bytes by then. With six peers that seldom matters.
With four, five equal servers found 50, 148, 192, 287 and 412 MB/s nearby, and 40 to 113 on 1 Gbit/s. Two liars get the same by not answering, and then have the timetable of the worst probe: **4.7 times the healthy night,** or 4.3 on a later one, by replay.

Now the whole probe counts if that gives more, since what has arrived cannot overstate a link. And a run begins with two probes, of which the better counts.

**The question for five machines:** do the probes now agree, and does none overstate a link of 1 Gbit/s? The join had only a fifth to spare there. On one crowded host the processors would set the rate.
With five operators, 19 measurements nearby gave 299 to 466 MB/s, and 14 on links of 125 MB/s and 20 ms gave 90 to 126.
For those we restarted the servers during a run. Their round trips then came out up to four times too long, since they had no earlier ones, and such a figure stands until the run ends. That is open.

## The nominal time is not stale

Over a whole healthy night the timetable is 1.44 times what it took, on one machine an operator, and 1.47 on four with sound probes. All work could be 24% slower, unseen, before the reserve ran out.
We tried 162 other sets of its five constants. None that bore a third more was under 1.6, so we left them.

## Slower hosts on a later night

In the descent, a step took 1.9 s longer for each further second of the middle member's processor time, and 2.3 on four machines. A later night gave 1.3. So processors that are 40% slower need 1.30 times the best night, and got 1.26.

| A second more of processor time earns | With processors 15% slower, which need 1.11 | 40% slower | Liars, on equal links |
|---|---|---|---|
| 1.3 s, as before | 1.13 | 1.26 | 1.12 to 1.15 |
| 1.95 s | 1.17 | 1.37 | 1.16 to 1.20 |
| 1.95 s, beyond the first 7% | 1.12 | 1.31 | 1.13 to 1.17 |

We took the last, with the margin's 5% for the 7. Beyond twice the usual time it earns 1.3 s again, so a flood gains little.

## Workers

**A worker that only its server reaches.** Members now call each other's workers as a committee sets up, and a server leaves out one that three others could not call. Two liars alone cannot make three, and [each committee tries afresh](../checks/review-of-the-last-changes-to-servers.md). If both sit they can hide it, and that operator is then a third fault.
A liar's silent address holds a set-up for 1.5 s, which counts as waste. The messages have fixed lengths and hold only addresses and failed calls.
We rejected calls on request between runs, which would warn sooner: a liar could have servers look up and call any address at any time.

**One liar can hold a committee to four shards.** We found no contained fix. It says that it has one machine, which an honest member may say too, and 16 shards of public data would need up to 34 GiB there, by the peaks on one machine and on four.

| Option | Why not |
|---|---|
| Ignore the smallest member in a committee's first turn, and let it give up | Three honest small operators would cost up to 15 aborts in every night. |
| Give the committee only the processor time of the full number of shards | An honest small member's committee would be late. Liars gain little there anyway: four machines leave a server 60% of its processor time. |

**The worker that died after a pause** stays unexplained. A worker's code had one silent exit, for `--exit-with-stdin`, which that scene does not pass. A signal that is sent to a stopped process ends it when it is continued, which fits.
Servers and workers now log both. A kill by the kernel or by SIGKILL shows only in the exit status.

## A pauser and a frozen member

Two nights each, side by side on seven processes, with 4 firms and 10 ms a layer:

| | Seconds | More |
|---|---|---|
| Healthy | 176.2 and 176.2 | |
| A member pauses for 2 s in every 10 | 183.2 and 183.8 | 4.0 and 4.3% |
| A member freezes | 183.4 and 183.0 | 7 s |

A pauser is swapped out in its second pause, and costs nothing after that. We could not repeat [the earlier 10%](cheap-takeovers.md#small-nights-on-real-processes), which was taken against a night at another time.

The selection after a freeze waited a second for the frozen server to take a call. It now waits 0.2 s and four round trips for the one who was named as silent. That changes only which untried committee sits next.
The selection fell from 1.1 s to 0.4. Against a healthy 164.3 s, a frozen member then cost 6.3 s and a wiped one 3.5. Two liars made a later night of 168 s last 288, with 12 committees spoilt: the reserve and the changes weigh more on so short a night.
At full size the grace and the set-up alone take 7.7 s, and half an interval is lost besides. So 8 s needs a cheaper set-up, and no rule can give it.
