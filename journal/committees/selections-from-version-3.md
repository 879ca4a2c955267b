# Two changes to the selection, from version 3

**The problems.** After a near server had crashed and come back, [twenty far committees were tried before the near five](../bugs/a-crash-brings-in-a-far-server.md).
And two liars who came and went as stand-bys [kept five slow servers short of time for 80 attempts](../checks/eased-tests-restored.md), where the limit is 28.

**The near five are tried again.** If exactly five servers are not far, have wasted one change and less than two, and have not been late in this run while another committee has, they go before all others.

**Repeated absences weigh more.** A committee that cut the last one's time and then missed the selection was charged a grace. It is now charged twice its waste beyond 3 s, if that is more. That part never takes it beyond the committee that is selected, and is 600 s at most.
So absences lead to 3, 7, 14, 37, 104, 307 and 907 s, where they led to 3, 7, 11, 17, 25, 34 and 45.

## Why the log cannot fork

Both change which committee the same votes select, so both wait for `version = 3` in the charter in force. That changes at one place in the log, at which aeb6ae80 stops.
Before it, servers of both releases count alike. `before_version_3_selections_lead_to_the_states_that_they_did` pins 4,000 random selections to a hash that was printed without this change.
The selection now skips committees that are present when it charges absences. Under the old rule none of those could be charged, since the selected one had the least waste among them.
No vote or stored field is new. Both rules read only the present state, so the amendment may come in the middle of a run. They use nothing but the log, so they show nothing of any book.
Another model, which did not write it, has read the change and this argument, and accepted them.

## What two liars gain

**By the near five: one more attempt, if a liar is among them.** It adds a change to their waste, which ends the favour. Only work that beats the timetable pays waste off, and that is time gained. A server is far only by the word of three, so of an honest one.
The favour lowers nobody's waste, so the level and the allowances stay.

**By absences: nothing while the honest five come in time.** When and whom the log charges is unchanged, and an honest server has first waited 30 s and five times that committee's waste, up to 600 s. The charge is no more than that wait.
If an honest server that was present does stay away three times or more, and liars have overstated their own waste, the level now rises sooner. Stand-bys that need two minutes for a checkpoint beyond its calculated copying time end at 37 s, and not 25. That allows 1.8 times the timetable, and not 1.4.

| Option | Verdict |
|---|---|
| Raise an absent committee to the outgoing one's waste at once | Liars overstate theirs, so one absence of an honest server would give them the highest level. |
| Twice all of its waste | Built. Stand-bys that fetch for 60 s then gave liars 5.03%, where a test allows 5. |
| Put distance first in the order of committees | With one far server, one liar would spoil five committees, and not three. |
| Forgive a crash once the server is back | A liar could crash for ever. |

## Each committee is not tried only once

When all servers take twice the timetable for no reason that they can measure, there are 43 handovers, and the old rule had 20. `when_all_are_slow_each_is_tried_once` stays expected to fail.
To pass it, the last committee must be left at half speed for a whole night, after each other was that slow for one interval. The log is the same if the honest five had one bad interval and liars imitated it.
So one mishap would let liars double a night, 32 minutes at full size, where it now gives them a second round of about 5. The 23 handovers cost about 2. These figures are calculated.
