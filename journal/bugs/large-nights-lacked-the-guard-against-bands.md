# The largest nights lacked the guard against long bands

**Fixed.** A model left it so knowingly, when it added [the slower opening](../interior-point/a-slower-opening.md#it-is-off-in-the-largest-nights).

**How it showed.** Six bands of 1,200 colluders took 2.5% from 140,000 honest firms.

**Cause.** Nights of over 131,072 firms had constants without that opening, since with it and 28 steps a full-size `regions` lost up to 1.9e-5.

**Fix.** All nights of over 128 firms have that opening, and [40 steps](../interior-point/a-longer-descent.md#the-opening-at-full-size). That page has the cost.

**Test.** `so_it_does_on_the_schedule_of_a_full_size_night`.
