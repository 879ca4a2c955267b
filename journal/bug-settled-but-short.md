# A night that lost much counts as settled

**Open.**

**How it shows.** Let 100 firms stand in a circle, each owing the next two. At `07b5525` one such night cleared 33% of its optimum and did not count as fallen back, and `until-balanced` stopped on another at 64%.
The auditor's bound does show the loss.

**Cause.** "Settled" asks only whether each account was in a cell that balanced and did not lose against its start. A descent that never saw round the circle passes that.

**What was tried.** Three more bits of price mended two such nights, and made another worse. The remedy is to call a night settled only if its total is near the upper bound.

**Test.** `a_night_that_lost_over_a_hundredth_is_not_settled`, in `crates/clearing/tests/clearing/shortfalls.rs`, is expected to fail.
