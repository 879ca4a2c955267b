# The privacy games on the longer circuit

A model ran the ignored games on circuit 3. These passed: the ranks in every committee, the returns to lanes, every schedule of any two liars, every lie in every message, and the 441 games of all pairs in all committees.
All but the lies now run with the other tests, and take about ten minutes of one core. The test of timing needs an idle machine, and was not run.

**The game of whole nights failed.** Two of 21 pairs scored −9.0 and −9.3 in an opening, where 8 counts as a proof. Both scores pointed to the wrong economy.

The outcomes of comparing all pairs of n rows are not independent, so their count strays up to √(n/3) times as far. The game allowed for that in the join's sort of 128 rows. A whole night also has the splitting's, of 68 rows.
We predicted an opening of 36 words from that, and both clues were in one of 36 words. With the same allowance they are −1.9 and −2.0.

So the game now knows both sorts. Its keys, draws and limit are unchanged, and the game of 129 firms has always treated the splitting's sort so.
