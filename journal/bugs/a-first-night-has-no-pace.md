# Liars add more than a quarter to the first night of a size

**This is open.** `two_liars_add_a_quarter_at_most_to_a_first_night` is expected to fail. In its model two liars add 50% nearby and 48% far apart, where a later night gets 24%. On real processes they made a small first night of 96 s last 456 s.
With members as uneven as [those of a full-size night](../committees/why-liars-halved-the-pace.md), the model gives 70%, and 31% for a later night.

Those figures are from before [a later attempt](../committees/no-pace-without-the-honest-five.md), which gained much on small nights and little on large ones.

**The cause.** Liars who sit from the start can be as slow as the timetable allows. With no earlier night it rests on [the nominal time](../committees/nominal-time.md), which real steps miss by up to 30%, on links that count as no better than 1.6 Gbit/s.
An honest member cannot tell such liars from a night that is simply slow.

**No rule can meet both aims.** A rule that replaces no healthy committee must accept the slowest healthy pace, and liars can copy that pace on a quick night. Rented machines of one kind ran the descent about 40% slower at a busy hour than at a quiet one, and neither their probes nor their processor time showed it.
These are the timetables that two full-size nights would have got, over the time that they took:

| Links count as no better than | A quiet hour | A busy hour's descent | Liars add, in the model |
|---|---|---|---|
| What was measured | 1.09 | 0.76 | 35% |
| 2 Gbit/s and 3 ms | 1.23 | 0.85 | |
| **1.6 Gbit/s and 4 ms** | 1.39 | 0.97 | 50% |
| 1 Gbit/s and 4 ms, as before | 1.90 | 1.34 | 89% |

We built the first row, and at the busy hour it replaced committee after committee. Healthy first nights are far more common than liars, so we took the tightest that the reserve about covers.

| Option | Verdict |
|---|---|
| A first night's timetable gives way sooner once all committees have been late | **Built.** Machines that are twice as slow for no visible reason now take 21 changes, which add 7%. |
| Hold each committee to the best pace shown so far tonight | Liars are then slow from the first step. |
| Let all 21 committees sit once in the join, where a change is cheapest | The join took 0.91 of its nominal time, the descent 1.17, the splitting 1.10 and the settlement 1.30. So its pace says no more of theirs than the guess does. |
| The same in the descent | 20 changes add about a tenth to every healthy first night, and the pace of one minute may not be that of the next. |
| Allow each member's own busy time, and a round trip for each layer | Healthy steps took 0.7 to 1.4 times that. |

One night on which the liars stand by, or do not play for time, ends it for all nights of half to twice that size.
