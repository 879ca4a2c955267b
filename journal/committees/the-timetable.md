# The timetable

**The problem.** A committee was judged against *par*: 110 MB/s and 4 ms a layer, or 1.5 times the run's own best pace. Evidence lasted one run.
Three things showed that this would not do between real operators.

- With one invoice for each pair of firms, 20 ms apart and no fault at all, a night was 71% done after 53 minutes. Thirteen healthy committees had been replaced, in the end one every 95 s.
  Their steady steps kept par (19 s against 20). Setting up routes and sealing did not: such steps take twice their bytes' time, since a lone pass uses three links of five.
  Each replacement brought another set-up, which caused the next.
- By calculation two liars could take such a night to 100 minutes, and do so every night.
- Two liars who framed an honest server had it named in all ten aborts that operators were shown.

We wanted no healthy committee replaced, and at most 7 minutes from two liars. The second holds only on a later night on which they spend no committee.
This page has the first design. [The second](nominal-time.md) counts processor time, and replaces its first nights, margin and strict runs.

## What a committee is judged against

| Yardstick | Verdict |
|---|---|
| A fixed rate | Wrong for every cooperative but one: false alarms on slow links, and twice the night for liars on fast ones. |
| The best pace of this run | Steps differ twofold, so it replaced healthy committees. Liars who sit first set it themselves. Removed. |
| The measured links alone | Near, the processors set the pace: bytes and trips came to 9 minutes of a night of 13 to 18. Kept for first nights, with room for that. |
| The links, and each member's processor time | Time spent on a liar's flood counts too, and a starved machine uses none. Built [later](nominal-time.md). |
| The latest night | Liars add a margin to it every night. |
| The best of the last 30 nights | They add one every 30 nights. |
| **The best night ever, by twentieths of its progress** | Chosen. Nobody can make a night fast. |

The best night must give way when the world becomes slower. Slower links are measured and allowed for. For slower processors the evidence itself tells: when all 21 committees
have been late, no pair of liars explains it, and tonight becomes the best. That costs 20 handovers, once. We saw no way to tell it from two liars any sooner.

The margin is 5 minutes and not a percentage. Our machines were up to a third slower in one hour than in another, which is 4.4 minutes of a near night. A far night is bound by
its links and varies less. So 5 minutes are 38% where noise is large and 16% where it is small, and the bound is the same for both.

Liars may sit on the first night and set a slow pace. So committees with nothing against them take turns, and the honest five have had theirs after 21 nights.
The price is that a server with half the others' speed is found on one of those nights by being replaced.

## Measuring the links

We first took the best figure of the last two hours, sampled at random moments, so that liars could not loosen the timetable by flooding the links for a few seconds.
But then a link that really became slower before the cutoff would replace every committee in turn. Only the latest measurement counts now. Liars who can flood links
can slow the honest five too, so the first design protected little. Of a server's six round trips the fourth best counts, which two liars cannot push beyond an honest one.

The rate was first measured from one peer at a time, with 48 MB each. On separate machines with 125 MB/s and 20 ms that gave 59 to 79 MB/s, and a forecast of 60 minutes for 40:
a lone connection had hardly started when it ended. Now all six peers send at once for 1.5 s, as they do in a run, and the second half counts. On emulated links of 50 MB/s and 20 ms, seven servers found 36 to 51, with a median of 44.
To keep that noise out of the timetable we tried ignoring the first tenth of any loss. The test over all pairs of link speeds then replaced a healthy committee, so we took it back.

## Why seven minutes are out of reach

A failed check names nobody, so it rules out one of 21 pairs, and two liars can spoil 20 committees. An exhaustive search of an abstract game gave:

| What a failure shows | Committees spoilt | A far night of 31 minutes becomes |
|---|---|---|
| Nothing | 20 | 52, with a timetable 10% loose and 6 s of grace |
| Who was late | 20 | 52 |
| And who lied, except in the solver's exchanges | 19 | 47 |
| And there too, by an audit of the two stand-bys | 6 | 39 |

Half of the blame is worth little, because liars use the other half. The audit gives each stand-by half of the secret permutations, so that a hardware fault
in one member would show two colluding stand-bys who trades with whom. We refused it. Blame for lateness was tried in a toy: the first missed deadline framed honest members 300 times in 300, and
following the waits back named a liar 300 times. But by the table it gains nothing alone, so it was not built.

[We tried again](twenty-committees.md), with the same result. Seven minutes less the margin, over 20 committees, are 6 s each. Selecting a committee and setting up its route take more than that. So we bounded what each costs, and made the 20 a total over all nights.
We did not take the game's 10% and 6 s: if the honest five miss such a limit once, the liars get their 20 again.

| Considered | Why not |
|---|---|
| Select at random among equals | Halves the mean and leaves the worst. The last liar to send its nonce could choose. |
| Start a second committee beside one that stalls | No limits to tune, but twice the memory, and it does nothing against a lie at the end of a step. |
| Cut the join's first step | It shuffles every slot under keys that die with the committee. Cutting the names off gains a quarter. |

## Measured

Seven real processes on one loaded machine, with 240,000 invoices on emulated links of 200 Mbit/s and 3 ms, and a solver with one attempt. These are three nights in a row, once each.

| Night | Minutes | Committees spoilt | Pairs still suspected |
|---|---|---|---|
| Healthy | 4.1 | 0 | |
| Servers 1 and 2 [play for time](../../testing/adversary/README.md#running-one), and spoil from halfway on | 18.5 | 18, at about 41 s each once the run was strict | 1+2, 1+3, 6+7 |
| They go on | 9.0 | 1 | 1+2, 6+7 |

That is the calculation in small: 5 minutes of margin and 9 of spoilt committees, and then the margin and one committee. The first three committees cost 73 s each.
Before the healthy night the forecast was 5.1 minutes, 25% too much, and 0.8 GiB against 1.2. After the liars' night it was 9.3 minutes, since it followed the latest night whatever had happened in it.
The memory's constant was raised, and nights with setbacks no longer count. On separate machines, 20 ms apart, a run of 92 GB and 35,600 layers took 23.7 minutes, which is what the model gives with the links' true rate.

## Mistakes

**The watchdog could be paid in messages.** It credits the busiest channel of each tick. Liars who let twenty lanes through one after another earn twenty times the layers.
Counting better needs the depth of a step while it runs. Instead no step may take longer than the longest of the best night, which they would choose anyway. Steps are
recorded by their bytes and layers and not by their seconds, or liars could plant a long one in a fast night.

**A hasty handover undid the evidence.** To keep a liar who stands by from delaying a handover, a strict run took the first stand-by that offered. A property test then had over 20 committees spoilt
in twelve nights: the first offer could make a committee that an earlier night had ruled out. Selection had the same fault, since liars are always ready first. Both now wait for a committee that may be honest.

**Outages pointed at the innocent.** With crashes among the evidence, a server that once lost power was shown as one of two liars. They still order the committees, but the list of suspects leaves them out.

**So did lateness, as a hostile review found.** One late night of the honest five rules out the true pair. The liars then fail a check in all other committees but one, and two honest servers are
named for ever. Now only failed checks name anybody, and a committee that finishes in time is cleared of lateness. The same review found that a complaint of a broken connection to *nobody* counted
as an outage of all five, and so expired: twenty committees a month. It now counts against its author.

**Room for a busy machine hid a slow server.** Small runs get 15 ms a layer on a first night, so that a starved test machine replaces nobody. The fault test in which one member sleeps 5 ms before
each message then ended without a handover. A busy machine holds up everybody, so that room no longer counts while three members name the same straggler. The test is unchanged.

**What we gave up.** The old rule also swapped a member that was merely last, or a committee slower than the run's best, three times a night. That is what replaced healthy committees.
Without it, a server that is slow on a first night stays as long as its committee keeps the timetable.

## At full size

The first far nights replaced two to four healthy committees each, all in the join. We had fitted 1.5 link times to whole nights, where a committee can draw on time that it has gained. But the join comes first, and its
sort is bound by the processors: intervals took up to 2.6 link times far apart, and 3.4 at month end. An earlier night had hidden that, because its links were measured a third too slow.
The join of a first night now gets 4 (`77e4da9`), and in the next far night no interval took over 0.6 of its time. Liars gain about a quarter of an hour by that, on a first night of each size.
