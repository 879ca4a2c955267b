# Two censors can keep the log's timeouts too short for honest leaders

**How it showed.** Found by a review of [the fix for timeouts that grew](timeouts-grew-while-votes-were-missing.md), which did not bring it, and shown only in the simulator. Honest leaders' blocks took 2 s to arrive, as 2 MiB for six peers does at 50 Mbit/s (calculated).
Two liars, three seats apart, proposed blocks that arrived at once and left out all others' entries. The log grew, but no book was saved in 200 s. With one liar, or two in other seats, an entry got in within 15 s.

**The cause.** Timeouts were stretched only if no block was final for as long as four views may take. At most three honest views lie between those liars' turns.

**The fix.** They are also stretched when eight final blocks in a row are from two leaders.

**Its review** was in the simulator too. Each server counts the final blocks that it hears of, so one that hears late may skip some, and miscount. Beside two stalling leaders, one slow server so doubled its timeouts once in 300 s.
Liars who showed a slow server only one leader's blocks could not make it do so, as it also asks its honest peers. Where only two honest leaders can deliver a block at all, timeouts now grow in vain: with two servers down, the slowest entry took 39 s instead of 6.

**The tests.** `timeouts_grow_on_thin_links_although_two_leaders_three_seats_apart_censor` fails without the fix. `…_two_leaders_in_a_row_censor` is its control.
