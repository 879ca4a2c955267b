# A healthy committee was judged by a night with another schedule

**How it showed.** Only in a model, on the real rules. [The timetable](../committees/the-timetable.md) keeps the best night's pace for each twentieth of its progress, and a twentieth now lasts a quarter of an hour and mixes kinds of step.
So we played pairs of full-size nights, near and far, in which the join, descents, sweeps, splitting and pivots each took either 1.3 times their nominal time or a lower figure. [Measured steps](../committees/nominal-time.md#what-a-step-should-take) took 1 to 1.3 times.
The table counts the second nights on which a healthy committee was replaced for lagging. A run is *strict* once a committee has been spoilt, and we tried that at the start of each of ten phases.

| The faster steps take | Same schedule | The same, strict | Across 8 million accounts | The same, strict |
|---|---|---|---|---|
| 1 | 0 of 64 | 0 of 640 | 0 of 128 | **41 of 1,280** |
| 0.85 | 0 of 64 | 16 of 640 | 0 of 128 | 204 of 1,280 |
| 0.65 | 0 of 64 | 76 of 640 | 0 of 128 | 466 of 1,280 |

No committee can be *overdue* by this, since the watchdog never gives a step less than on a first night.

**Cause.** Two nights counted as comparable by their bytes alone. Where the solver's schedule changes, the same twentieth holds other steps, so splitting was held to the pace of a descent for minutes. A strict run has too little head start for that.

**Fix.** Comparable nights must also be within a tenth in their estimated layers. On one schedule, twice the size adds about 6%.

**What is not known.** Nobody has timed splitting or pivots between distant servers. If kinds of step differ by more than those measured, as in the last two rows, a strict run on an unchanged schedule can still replace a healthy committee, up to three times in the model.
That costs handovers, and no result. Shorter sections would mend it. A change of schedule that moves the layers by under a tenth is not noticed.

**Tests.** `nor_when_the_schedule_has_become_shorter` and `nor_when_it_has_become_longer`, in `crates/rules/src/run/tests/sections.rs`, fail without the fix. The test before them covers an unchanged schedule.
