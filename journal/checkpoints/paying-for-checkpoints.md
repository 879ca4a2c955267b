# An interval pays for its checkpoint

2027-01-10

**The problem.** An interval ended with the first step after 2 s, so a large night sealed its state after every step. Counted at 3c86571f, a full-size night's steps
change 39 GB of state. To seal that and copy it to the stand-bys, a member sends up to 63 GB beside the circuit's 583, and the links are what such a night waits for.

**The rule.** An interval lasts fifty times the link time of the checkpoint before it. That is at least 2 s, at most 15, and at most half of what is left of the night's reserve.

## Why liars gain nothing

A member gives up when its committee is further behind than the time *in hand*: the reserve, and about a grace. With long intervals alone, liars could work for 15 s, stand still for all the time in hand, and throw both away.
So whenever a member could end the interval and does not wish to, its watchdog counts the whole interval so far as a delay, until it is saved. The loss is then at most the time in hand and the step in progress, as it was.
The log books that loss against the reserve, as it always has, and the next intervals are shorter for it. [The bound](../../docs/failing-servers.md#the-bound) stands, and no rule of the log has changed.

Members still vote after each step, and compare their conclusions. Three honest wishes end an interval, so liars cannot prolong one. With one honest wish they can end it sooner, but never before 2 s.
A wish follows from the size of the last checkpoint, the measured link and the log, which are all public. Heartbeats do not depend on intervals, and work earns its time by the tick, so a long interval is no silence.

Another model read this argument only after the change was merged, and found no fault. The liars' campaigns pass with it, but their nights are too small for an interval to be prolonged.

**The price.** Late in a long interval, a healthy committee can absorb a hitch of about 18 s and not 33. And the first crash of a large night loses up to 15 s of work.

## The options, counted

We counted the parts that each step of the solver changes, for 400,000 padded firms and a descent of about 30 steps ([the patch](../links/pacing-every-link/trials.patch) has the script, `intervals.py`). The circuit sends 342 GB.
Steps take 1.6 times their bytes at 245 MB/s. The join is not in these figures.

| An interval lasts | GB for checkpoints | Their seconds of the link | Work that a crash loses, mean seconds |
|---|--:|--:|--:|
| 2 s, as before | 36.0 | 147 | 1.6 |
| 5 s | 25.4 | 104 | 3.3 |
| 10 s | 20.0 | 81 | 5.7 |
| 20 s | 14.8 | 61 | 10.5 |
| 60 s | 8.4 | 34 | 30.7 |
| **Fifty times the last checkpoint, up to 15 s** | **18.8** | **77** | **6.9** |
| Fifty times the coming one, up to 15 s | 17.9 | 73 | 6.4 |
| Fifty times the last, up to 30 s | 13.7 | 56 | 14.2 |

So the rule saves 17 GB, or 70 s of the link, and two crashes give back 11 s. **A crash on a large night now costs about 5 s more,** and our aim of 8 s for one is further off. Where sealing is cheap, as in a pilot, intervals stay at 2 s.

**We had expected 40 GB, and checkpoints of 2%.** They still take 5%. Checkpoints are very uneven: two or three of a Newton step's fifteen have 50 to 80 MB, and the rest 4 to 11.
The large parts live for a whole Newton step, which is longer than any interval, so each is sealed once whatever the rule.

## On seven servers

One night each of 10,000 firms at 100 Mbit/s and 2.5 ms, on a busy machine, with `KILLS='150 45' tools/far/night`. The old rule was the same program with `segment_ms = 2000`.

| | Every 2 s | The rule |
|---|--:|--:|
| Up to the first crash, in the descent: checkpoints | 28 | 13 |
| MB sealed | 45 | 39 |
| MB that one member sent | 996 | 966 |
| Seconds | 142 | 139 |
| Seconds to a later step, after both crashes | 227 | 239 |

**At this size the rule loses on a night with two crashes so close together:** they cost 15 s more, and the first 140 s had gained 3. Its steps take 5 s, so few checkpoints can be left out.
At that rate it pays from about 6 minutes for each crash. The gain at full size is counted, and not timed.

| Not taken | Why |
|---|---|
| 20 s until the first abort, and 2 s from then on | After an early crash the rest of the night pays in full |
| Going by the coming checkpoint | It gains 1 GB, and a part's size is known only once it has been copied out |
| Going by the time that sealing took | That is mostly trips and waiting for idle links, and a liar can stretch it |
| Sealing only what has changed | It was so already |
| Copying to stand-bys only after a failure | It saves a quarter of what is left, and a takeover would wait for the whole state, which liars can make seven times as slow |

**What is left** falls only with a smaller state. An earlier night's times are also kept more coarsely now, by the section in which each longer interval began. We have not modelled what that gives liars.
