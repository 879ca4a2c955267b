# The privacy games on the longer circuit

A model ran the ignored games on circuit 3. These passed: the ranks in every committee, the returns to lanes, every schedule of any two liars, every lie in every message, and the 441 games of all pairs in all committees.
All but the lies now run with the other tests, and take about ten minutes of one core. The test of timing needs an idle machine, and was not run.

**The game of whole nights failed.** Two of 21 pairs scored −9.0 and −9.3 in an opening, where 8 counts as a proof. Both scores pointed to the wrong economy.

The outcomes of comparing all pairs of n rows are not independent, so their count strays up to √(n/3) times as far. The game allowed for that in the join's sort of 128 rows. A whole night also has the splitting's, of 68 rows.
We predicted an opening of 36 words from that, and both clues were in one of 36 words. With the same allowance they are −1.9 and −2.0.

So the game now knows both sorts. Its keys, draws and limit are unchanged, and the game of 129 firms has always treated the splitting's sort so.

## The allowance hid a leak

10 January 2027. A review asked whether the game still finds a leak in that sort. **It did not.** We left the splitting's 68 rows unshuffled, so that every round opened the order of their secret keys. The best clue in the whole night was 6.3, and that was chance.

The game counted only outcomes in which the two references differ. Two unrelated orders of 68 rows differ in about 1,139, which scores √1,139 / √(68/3) = 7.1 at best. So the sort could never reach 8.

| Option | A full leak scores | |
|---|--:|---|
| Take the allowance back | Up to 34 | Chance scores 9. |
| Add up the rounds | Up to 12, in three | It misses a leak in one round. |
| Count equal digits of the orders' Lehmer codes | About 20 | The game would have to know the order of the comparisons, and join the shards' parts. |
| **Count all outcomes, against the nearer reference** | **10.0** | A shuffled order has nothing to do with either reference, so the same bound on chance holds. |

The scores are calculated, and we built only the last. It is a further clue beside the old one, so the game finds all that it found. It needs nine in ten comparisons to agree, so a shuffle that is only biased would pass here. The tests of the shuffles themselves look for that.
`a_leak_in_the_sort_of_the_splitting_is_found_in_a_whole_night` plants the leak, and runs with the other tests.
