# One liar turned a minute's outage into an hour's standstill

**How it showed.** Two honest servers were down for a minute, so that only one committee could sit, with a liar in it. The liar let one checkpoint through and then said that a member had fallen silent, seven times over.
That doubled the timeout to 640 s, and the liar then sent only heartbeats. At `07b5525` a run of 12 s stood still for 64 minutes with all seven serving. With an honest server away for 11 minutes of every hour,
the rules reached no checkpoint in a week. With one that was merely slow to get ready, 100 steps took 99 hours.

**The cause.** One member's word doubles a committee's timeout, and nothing took that back when other committees became possible. Any checkpoint also reset the growing wait for slow servers.

**The fix** (`crates/rules/src/run/doublings.rs`).

- Stand-bys say once in each attempt that they could take over. A doubling holds only for the stand-bys in whose presence it was given, so an honest server that returns cuts the timeout at once.
  The waits for a connection and for a vote follow that, as the watchdog did already.
- Being cut short is itself a reason for a doubling. So each checkpoint takes one from every other committee that has more than the one that made it.
- The wait for a server that has just stood by grows for the whole run, and no checkpoint resets it.

We first weighed replacing a committee with a doubled timeout as soon as a stand-by offers. That lets lying stand-bys unseat a healthy committee, and does not help once the honest five have failed too.
Cutting the time instead disturbs no committee that is working.

**Two holes in that fix,** found by playing liars against the rules second by second.

- If the honest five really needed longer timeouts, two liars could make them earn each doubling four times, once for each set of stand-bys, while their own twenty committees were doubled in every round.
  With a need of 20 s the run reached no checkpoint in 48 hours. Now whoever sits or stands by in a round counts as company for all of that round, and the first checkpoint comes within the hour.
- The others wore off only down to what the working committee had. Honest five who were 5% late never gave back the doubling that each silent outage brought them, so the liars kept theirs too, and the run stood still.
  Now the others wear off down to what the working committee's lateness needed.

**Tests.** `crates/rules/src/run/tests/hoarding.rs`, and on real processes the two tests `a_hoarder_who_…` in `testing/adversary/tests/liars`.

**A third hole.** Each time that the honest five failed before a checkpoint, two liars who had never failed a check got a round, in which they could have all twenty of their committees doubled with everybody present.
After seven or more restarts of one honest server, the rules let them sit still for up to 21 hours in a small run.

The log cannot tell this from a liar that keeps restarting beside five honest servers that need more time, so timeouts must grow. But they need not all be long in the same round.
A round now has an allowance of 63 first timeouts for doublings, or else one committee's. The others sit with the first timeout, and have their turn in a later round, before any has a second.
So healthy honest five get to sit in every round, which lasts at most 74 minutes. Five who really need a long timeout wait up to half as long again for it. Up to two doublings, and with two servers down, nothing changes.
`restarts_before_any_checkpoint_do_not_give_two_liars_hours` and `no_number_of_restarts_or_silences_gives_two_liars_more_than_75_minutes` fail without this.

We weighed capping a committee at the fewest doublings of any other, with which liars could starve slow honest servers for ever,
and letting a committee sit out rounds in proportion to its timeout, which gives liars those rounds whenever the honest five have a long one.

**What stayed open.** If an honest server never stays for as long as a round may last, two liars can sit through each of its visits, and the run does not end until it stays. That is three faults at once.
A committee that sits still looks like one that is working until its time is up, so no order of committees avoids it, although shorter timeouts would narrow it.

**Closed** by [the rule of least waste](../committees/least-waste.md), which replaced the doublings. A committee that sits through a visit has wasted it, and stays behind the honest five from then on.
`a_run_goes_on_although_an_honest_server_stays_for_only_a_minute_at_a_time` now passes.
