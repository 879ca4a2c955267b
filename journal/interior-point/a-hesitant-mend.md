# A hesitant mend

10 January 2027.

**The problem.** With a third of the steps, [a circle of 100,000 firms](longer-steps-and-a-lower-floor.md) no longer came to rest, and with exact trees it did. So the mend was the weak part. It was also a quarter of the gates and a third of the layers.

We printed, for each step, by how many bits the worst link lay below its rival. One link stayed 12 bits too light through six mends in a row.

**The cause.** To take that link out, the whole path below it must turn round. But the same cut breaks that path at thousands of other places, for small local rivals. Two rounds of Borůvka's method join only some of those pieces,
and the last round then hangs the rest up again in the old direction. Every second mend used to cut only very weak links, which hid this as long as there were forty mends.

**What we built.** All rounds go by seniority, as only the last did. But a piece *waits* if its best way up is more than a margin lighter than its root's rival, and the margin widens from round to round.
So the local cuts are mended first, in the old direction, and the path below the very weak link gathers into one piece. In the last round that leaves by the rival.

A round is cheaper too. A piece's root stays its most senior firm, so the guard's one comparison of ranks also serves the choice, and names, tags and the stage that found each piece's seniority are gone. Only the first tree still has Borůvka's own rounds.

**What it gives up.** A single mend is worse where all weights have changed by tens of bits. In `mends_reach_nearly_the_greatest_weight_after_all_weights_have_changed` it reaches 95.7% of the greatest weight with the descent's margin of 2,
which is below the 97% that the test asked of the old mend. With a margin of 6 it reaches 98.2%. After three mends it has 100%. The test now asserts both margins.

## The options

*q* is about the mean log₁₀ of the error over its tolerance, with a floor at −1.52, so lower is better. It is from a model in C++, on 42 hard economies and attacks of up to 40,000 firms with two coins each, on a schedule cut to 19 steps of 9 iterations.
Its noise is about 0.1. Constants were not searched again for any row. The circle has 27 steps.

| Mend, with about three rounds | *q* | Circles that fail |
|---|--:|--:|
| Borůvka's rounds, and a last one by seniority | −0.95 | 7 of 8 |
| The same with one more round; with eight | −1.08; −1.18 | 3 of 12, with two more |
| With one more iteration in each step instead, which costs as much as a round did | −1.19 | 5 of 8, with two more |
| Exact trees | −1.32 | 0 of 8 |
| Two mends of half the rounds, the first for very weak links only | −0.92 | 7 of 12 |
| Cut only links that have a 16th of their rival's path's resistance; a 128th | −0.03; −0.63 | 10 or 11 of 12 |
| A piece waits if it has a much heavier account *down*; margins of 2 and 5, or 3 and 5 | −0.96; −1.04 | 5 of 6; 4 of 6 |
| It waits by its root's rival; margins of 0 and 1 | −0.58 | 6 of 6 |
| The same with 1 and 3 | −1.03 | 4 of 6 |
| **With 2 and 4** | **−1.11** | **1 of 6** |
| With 3 and 3 | −0.91 | 4 of 6 |
| With only two rounds, and a margin of 2 | −0.83 | 6 of 6 |

Our first guess was the account that leads down. But weights along a path vary by several bits, so half of all pieces waited.

| Further change | Gain in *q* | Kept |
|---|--:|---|
| Three random bits to break ties in seniority; eight | 0.2; 0.2 | Three. Without them two equal leaves never join each other. |
| The cut lets each firm choose its heaviest senior neighbour | 0.08 | No. It costs half a round. |
| Every second mend cuts only very weak links, as before | −0.1 | No |
| The first tree from two such mends, in place of Borůvka's rounds | 0 | No. It would delete code, but a first tree of a long ring would not span. |

## Foreseen weights

A mend that waits for its step's weights shares no layers. It can instead begin a few iterations earlier, from the weights that those trials foretell. With the old mend and the same constants:

| The mend goes by | *q* |
|---|--:|
| The true weights | −0.95 |
| Those foreseen 1 iteration early; 3; 5 | −0.77; −0.48; −0.48 |
| Those foreseen from a step's first trials | 0.02 |
| Foreseen 4 early, and the step itself keeps within a bit of them; takes them as they are | −0.49; 0.11 |

So foresight costs about two iterations a step, which is 15% of the gates. By calculation that is as much time as it saves at full size, so large nights wait for the true weights.
A pilot's time goes on trips. There we searched constants for each choice, at an equal calculated time:

| Pilot | Calculated trips | *q* on held-out economies |
|---|--:|--:|
| True weights | 18,044 | −1.10 |
| **Foreseen** | 17,147 | **−1.28** |
