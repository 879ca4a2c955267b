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

**What is left.** The log cannot tell a liar's committee with an honest stand-by from honest but slow servers with a lying stand-by. So if the honest five really need longer timeouts, two liars can make them earn each doubling four times,
once for each set of stand-bys, and take one back with each checkpoint of a committee that needs less. Every such round costs time and brings the run nearer its end.

**Tests.** `crates/rules/src/run/tests/hoarding.rs`, and on real processes the two tests `a_hoarder_who_…` in `testing/adversary/tests/liars`.
