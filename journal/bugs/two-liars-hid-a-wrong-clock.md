# Two liars kept a firm from noticing that its clock was ahead

**Found by** a model, in the check of the firm's rules.

**How it showed.** With the clock a month ahead, a bill that was due the next day stayed on offer.

**Cause.** The firm went by the second latest of five times, so that three slow servers could not set it back.

**Fix.** It goes by the third earliest. If just three say that it is ahead, it waits for the other servers, and four outvote them. If those stay silent it believes the three, which can only end offers sooner. The wait depends on clocks alone.

**Test.** `two_liars_do_not_hide_that_the_clock_is_ahead`, and `three_slow_servers_do_not_set_a_right_clock_back`, which passed before.

**Cost.** Up to 20 s more while the servers' clocks are split and some are silent.
