# Two censors can keep the log's timeouts too short for honest leaders

**How it showed.** Found by a review of [the fix for timeouts that grew](bug-timeouts-grew-while-votes-were-missing.md), which did not bring it, and shown only in the simulator. Honest leaders' blocks took 2 s to arrive, as 2 MiB for six peers does at 50 Mbit/s (calculated).
Two liars, three seats apart, proposed blocks that arrived at once and left out all others' entries. The log grew, but no book was saved in 200 s. With one liar, or two in other seats, an entry got in within 15 s.

**The cause.** Timeouts are stretched only if no block is final for as long as four views may take. At most three honest views lie between those liars' turns.

**What we tried.** Stretching them also when eight final blocks in a row are from two leaders. The test then passes. That changes when every server restarts its voting, and is left out until somebody else has tried to break it.

**The tests.** `timeouts_grow_on_thin_links_although_two_leaders_three_seats_apart_censor` is expected to fail. `…_two_leaders_in_a_row_censor` is its control.
