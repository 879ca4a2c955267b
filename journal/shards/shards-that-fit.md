# Shards that every member can hold

2027-01-10.

## The problem

A model's stress test of 0.2.0 found servers that were killed again and again, with no fault at all.

| Scene, 7,000 invoices unless it says otherwise | Forecast, MiB | Used |
|---|--:|--:|
| No workers anywhere | 514 | 448 |
| A server without workers, beside three operators with four machines | 514 | 736 to 950 |
| The same with 150,000 invoices | 981 | 1,255 |
| A server whose workers the committee leaves idle | 611 | 809 |

With four such operators, three without workers, and a kill at 600 MiB, the three died 16 times in 100 s. There were three causes.

1. The middle member decides the shards, and each shard has its own threads, buffers and public data. The forecast took a server's own machines for the number of shards.
2. Nothing asked whether a member could hold them.
3. A checkpoint between two deaths reset the count of deaths.

## The options

| Option | Verdict |
|---|---|
| Only mend the forecast | The stress scripts would pass, and the servers would die as before, with a warning. |
| Always forecast four shards a machine | 11 GiB more at the default cap for every cooperative without workers. |
| As many shards as the smallest member has machines | One line, and no slower among honest members, since the smallest sets the pace anyway. But one liar says "one machine", and a night takes 1.7 times as long, or does not fit on those who need their workers. No rule blames it. |
| Each member says how many shards it holds, and the least counts | The same liar, with the same gain. |
| A member that cannot hold its shards ends the attempt, and the fall to fewer machines does the rest | That fall counts only a committee's own aborts. With three small operators all 21 committees fail first, in every night. |
| Let no checkpoint reset that fall | A death counts as a quarter there, so it takes twelve to reach one machine. And rare restarts over a long night would idle sound workers. |
| A small server does not report ready while five others could do without it | Two liars claim to be large and never come, and the run waits for ever. |
| **A member's word counts once no untried five hold more** | Chosen. |

## The design

Servers tell each other three things on the run port: their ready workers, their memory limit, and the run in which they died with several shards on one machine. The first two were in the public status already. Where nobody has workers, nobody calls.
From that each works out the most shards that each holds: all that fit by the forecast, never fewer than one a machine, and no more than that after such a death. So a limit that a server cannot see costs it one death in a run.

A member offers no more machines than the greater of

- what all five members hold, and
- what some five servers hold who are up and have wasted nothing in this run.

The committee takes the middle offer, as before. A server that would get more than it holds votes `Starved`, so that of equal committees one without it sits. Its forecast is the most that it needs in any committee that it may sit in, worked out by the same code.

Deaths now count for the whole run. A checkpoint between two of them only keeps the pause at one minute. Our first form let it grow to four hours regardless, which would have stopped a run that was creeping to its end.

## The argument

*Liars cannot lower the shards.* While the honest five are up and untried, they are among the five of the second line, so no honest offer falls below what they hold. Three honest offers decide the middle. Once the honest five have wasted something, liars who sit can have one shard.
They could before: a flood that makes the honest five fail already leaves each on one machine. One honest server that is down and two liars are three faults.

*Liars cannot keep the shards too high.* They can claim to hold anything, and so keep an honest small member's word from counting. But only a committee that is untried does that, and each that sits and fails is tried. After 20 at most the honest five get what they all hold.
The small member may die in those in which it sits, if it truly does not fit. It then stays out for a minute at a time, or longer while no checkpoint comes.

*Liars cannot move the forecast.* More shards take three members, so one honest operator with workers. The time goes by the third fewest machines.

*No result rests on it.* The log's rules, the attempt's messages and the checkpoints are unchanged, and any number of shards gives the same bits. Servers that disagree only offer different numbers, as they always could.

*Nothing is revealed.* All inputs are public: the run's slots, machines and limits. A death shows to all as an abort.

*An upgrade.* 0.2.0 hangs up on the new call, and is taken for a server that is up, has one machine and holds anything. It offers all its machines, so the middle is lowered once three members are upgraded. Until then the forecast may be as low as it was.

## The formula

A further shard on a machine adds 170 MiB and 40 bytes a slot, and its own lanes. The first is the worst of the figures above. For the second, a full-size night took 11.6 GiB on one machine and 4.3 on each of four, so about 1.9 GiB is in every shard. The formula gives 2.1. Four shards on one machine were never run at that size.

## What it does

These are single tries with 7,000 invoices, in the development build, on crowded cores. No run was played to its end.

| Scene | Outcome |
|---|---|
| A server without workers, beside three operators with four machines | It forecast 1,028 MiB, and used 1,004. |
| Four such operators and three without workers, killed at 600 MiB | Each of the three died once, and the run went on. |
| The same, with one of each kind on 0.2.0 | Four deaths, and then the run went on without shards. |
| The same, all upgraded, killed at 520 MiB | After the three deaths the others died too, on one shard. This build needs more than the 514 MiB that were forecast for it, where the release build had used 448. |

We did not repeat the scene with 150,000 invoices.

## What is left

A worker is taken to have its server's memory. Where one member holds only one shard and another cannot do without its workers, no number fits: `gridlock status` warns of that before the run.

**Tests.** Those of `crates/runner/src/shards/sizing.rs`, `a_checkpoint_between_deaths_leaves_their_count_…`, and on real servers `a_server_forecasts_the_shards_that_it_will_run_…`. The second replaces a test which demanded that a checkpoint reset the count.
