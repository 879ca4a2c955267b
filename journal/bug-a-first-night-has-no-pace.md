# Liars add more than a quarter to the first night of a size

**This is open.** `two_liars_add_a_quarter_at_most_to_a_first_night` is expected to fail. In its model two liars add 89% nearby and 48% far apart, where a later night gets 24%. On real processes they made a small first night of 102 s last 543 s.
So is `a_member_that_is_merely_slow_is_swapped_out_without_losing_work`: a member that waits 5 ms before each message stays for a whole small first night, which then took 4.5 minutes.

**The cause.** Liars who sit from the start can be as slow as the timetable allows. With no earlier night it rests on [the nominal time](nominal-time.md), which real steps miss by up to 30%, on links that count as no better than 1 Gbit/s.
An honest member cannot tell such liars from a night that is simply slow.

| Option | Verdict |
|---|---|
| A tighter first timetable | Where it is 15% too tight, a healthy night replaces some 40 committees and takes a tenth longer. Healthy first nights are far more common than liars. Worth doing once the nominal time has been fitted to full-size nights of today's circuit. |
| Let all 21 committees sit once, and keep the best pace | 20 set-ups, about 5% of every first night. Each would be timed on another kind of step, so the pace would still be known only to 30%. |
| Allow each member's own busy time, and a round trip for each layer | Healthy steps took 0.7 to 1.4 times that. |

One night on which the liars stand by, or do not play for time, ends it for all nights of half to twice that size.
