# A start that follows the amounts

10 January 2027. A model did this work. It follows [a low start](a-low-start.md), which is "before" here.

**The problem.** An honest seasonal chain of small debts cleared almost nothing. The notes said that longer chains were safe, which was wrong: they had only been tried with large debts.
In [the model](following-start-model.patch), with lean months of 2 cents to 3 million euros, these runs cleared under 99%.

| Firms | 300 | 1,000 | 2,000 | 2,100 | 3,000 | 6,000 | 20,000 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Fail | 0 of 48 | 12 of 48 | 36 of 48 | 0 of 48 | 7 of 48 | 16 of 48 | 10 of 16 |

**The cause.** Every debt under 2¹⁴ or 2¹⁶ cents started half full, and larger ones started there. A chain's prices need four to ten steps to slope from end to end, and its flows grow meanwhile. So a chain whose circulation was below that knee filled its lean stretches first.

## What we chose

1. **The knee is at a cent or below, and the start follows each account's own amount:** a quarter of its bits in a pilot, and five eighths less 7 beyond. So the window of every account is its own, and nothing is shared or opened.
2. **The fourth step is taken nine times in a pilot and six times beyond,** for four.
3. **Beyond 2,048 firms a price's longest step starts at 4, and doubles in every second Newton step.**
4. The constants of the first half were searched anew, on chains, evolved nets and honest shapes together.
