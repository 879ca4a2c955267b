# Colluders read the typical debt from their own setoffs

**Open.**

**How it shows.** Six colluders who trade with nobody else book a tangle of giant debts. Their own setoffs then depend on the size of the typical account in the whole cooperative, to a power of two.
Other probes show [the range of the largest debt](tolls.md#the-scale-and-what-it-shows). No firm is named by this.

**Cause.** The first solve has one scale for everybody, and clips giants at a multiple of the typical account. Whatever a run leaves uncleared, or picks among equally good results, can show that scale.

**What was tried.** The first unit follows the largest account in only five steps. The pivots now clear such a tangle whole, so its *total* shows nothing. But where several results are the largest, the one that is chosen still follows the scale.
The leak ends only if ties are broken by coins, for example by last pivots under small random costs. We have not tried that.

**Test.** `a_tangle_of_outliers_tells_its_makers_nothing_of_the_typical_account`, in `crates/clearing/tests/clearing/quality.rs`, is expected to fail. `a_lone_tangle_of_outliers_is_cleared_whatever_the_typical_account` shows the part that is closed.
