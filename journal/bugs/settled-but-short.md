# A night that lost much counts as settled

**How it showed.** Let 100 firms stand in a circle, each owing the next two. At `07b5525` one such night cleared 33% of its optimum and did not count as fallen back, and `until-balanced` stopped on another at 64%.
The auditor's bound did show the loss.

**Cause.** "Settled" asked only whether each account was in a cell that balanced and did not lose against its start. A descent that never saw round the circle passes that.

**Fix.** A night is settled only if its total is also within 1% of [an upper bound](../../docs/upper-bound.md), which is true whatever the prices. The modes that stop early seek one before their first sweep and after each solve,
and the audit uses its own. A run without a bound is no longer reported as settled. The bound can be loose, so a good night may now be flagged, or use all its blocks.
Three more bits of price, which we tried first, mended two such nights and made another worse.

**Tests.** `a_night_that_lost_over_a_hundredth_is_not_settled`, in `crates/clearing/tests/clearing/shortfalls.rs`. The pivots clear those nights too, so `a_night_that_balanced_far_below_its_optimum_is_not_settled_and_uses_its_blocks`,
in `crates/clearing/src/run/tests.rs`, takes them out of the schedule.
