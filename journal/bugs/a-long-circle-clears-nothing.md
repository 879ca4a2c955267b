# A long circle of honest firms clears nothing

**Fixed.** A model found it in rehearsals, while it looked for an honest economy on which the sweeps fail.

**How it showed.** 20,000 firms stand in a circle, and each owes two of the next four about 1,200 euros. `gridlock rehearse` of aeb6ae80 cleared 0.00, without a warning. Other coins clear 10 million euros.

**Cause.** Gains wrap around at ±32,768. A bottleneck's gain is about the circle's length, and overshoots that on the way. We infer this from a run that came near the limit, and from what wider prices do.

From about 100,000 firms there was a second cause: a price could move by only 128 in an iteration.

**Fix.** [Wider prices](../interior-point/a-longer-descent.md#the-circle), and [longer steps](../interior-point/longer-steps-and-a-lower-floor.md#long-circles). Those pages have their cost.

**Tests.** `a_band_of_30_000_honest_firms_in_a_circle_is_cleared`, and in the model `a_circle_of_100_000_firms_comes_to_rest`.
