# Some nights take over 40 minutes

**Open.**

**How it shows.** The specification asks for a run of about 40 minutes, whatever two servers do. By calculation, two liars can add [36 minutes to one night, or 48 to a first one](../../docs/failing-servers.md#how-many-minutes),
and a month end of 30 million invoices takes over 40 minutes too. The result is the same.
Those figures are for the solver of `d13684a`. Today's clears more, and [by calculation](../measurements/cost-of-fixes.md#clearing) takes hours on every full-size night. Our limit is now eight hours, and [some nights only just keep that](padded-nights-over-eight-hours.md).

**The cause.** A failed check names nobody, so two liars can spoil all 20 committees that hold one of them, each at the end of the longest step. A month end is simply more work.

**What was tried.** [Fewer committees, and cheaper ones](../committees/twenty-committees.md). None of those designs came near, and the best lead would slow every night. That is no argument that there is no fix.

**The test** is `a_night_takes_40_minutes_whatever_two_servers_do` in `testing/models/tests/no_fix.rs`, which is expected to fail. It counts the committees that two liars spoil under the real rules,
and multiplies by the documented time of each, with the night that was last measured. It measures no time, and the month end has no such test.

**With [the interior-point solver](../interior-point/the-interior-point-solver.md)** a market of that size is calculated at 61 minutes near and 115 far.
With a shorter schedule, [one was measured](../measurements/a-night-of-1d011711.md) at 40.2 minutes near, with two crashes and no liar, and [a later one](../measurements/nights-on-the-mirrored-splitting.md) at 32.9.
[With padded books and the final circuit](../measurements/the-last-nights.md) it took 35.9, and 65.2 with two liars on a first night.
