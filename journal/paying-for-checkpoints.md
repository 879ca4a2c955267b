# An interval pays for its checkpoint

2027-01-10

**The problem.** An interval ended with the first step after 2 s, so a large night sealed its state after every step. Counted at 3c86571f, a full-size night's steps
change 39 GB of state. To seal that and copy it to the stand-bys, a member sends up to 63 GB beside the circuit's 583, and the links are what such a night waits for.

**The rule.** An interval lasts fifty times the link time of the checkpoint before it. That is at least 2 s, at most 15, and at most half of what is left of the night's reserve.

## Why liars gain nothing

A member gives up when its committee is further behind than the time *in hand*: the reserve, and about a grace. With long intervals alone, liars could work for 15 s, stand still for all the time in hand, and throw both away.
So whenever a member could end the interval and does not wish to, its watchdog counts the whole interval so far as a delay, until it is saved. The loss is then at most the time in hand and the step in progress, as it was.
The log books that loss against the reserve, as it always has, and the next intervals are shorter for it. [The bound](../docs/failing-servers.md#the-bound) stands, and no rule of the log has changed.

Members still vote after each step, and compare their conclusions. Three honest wishes end an interval, so liars cannot prolong one. With one honest wish they can end it sooner, but never before 2 s.
A wish follows from the size of the last checkpoint, the measured link and the log, which are all public. Heartbeats do not depend on intervals, and work earns its time by the tick, so a long interval is no silence.

**The price.** Late in a long interval, a healthy committee can absorb a hitch of about 18 s and not 33. And the first crash of a large night loses up to 15 s of work.
