# A start that follows the amounts

10 January 2027. A model did this work. It follows [a low start](a-low-start.md), which is "before" here.
**It cures the seasonal chain up to about 10,000 firms. It is no cure by construction: [a wider search](#what-still-wins) found other losses within minutes, and some of them are new.**

**The problem.** An honest seasonal chain of small debts cleared almost nothing. The notes said that longer chains were safe, which was wrong: they had only been tried with large debts.
In [the model](following-start-model.patch), with lean months of 2 cents to 3 million euros, these runs cleared under 99%.

| Firms | 300 | 1,000 | 2,000 | 2,100 | 3,000 | 6,000 | 20,000 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Fail | 0 of 48 | 12 of 48 | 36 of 48 | 0 of 48 | 7 of 48 | 16 of 48 | 10 of 16 |

**The cause.** Every debt under 2¹⁴ or 2¹⁶ cents started half full, and larger ones started there. A chain's prices need four to ten steps to slope from end to end, and its flows grow meanwhile. So a chain whose circulation was below that knee filled its lean stretches first.

## What we chose

1. **The knee is at a cent or below, and the start follows each account's own amount:** a quarter of its bits less 2 in a pilot, and five eighths less 8 beyond. So the window of every account is its own, and nothing is shared or opened.
2. **The fourth step is taken nine times in a pilot and six times beyond,** for four.
3. **Beyond 2,048 firms a price's longest step starts at 4, and doubles in every second Newton step.**
4. The constants of the first half were searched anew, on chains, evolved nets and honest shapes together.

## The designs

All are in the model. Each cell has the runs that fail, of 24 chains of 2,000 firms, 8 of 20,000, and 36 evolved nets of 1,000 colluders.

| Design | More steps | 2,000 | 20,000 | Nets |
|---|--:|--:|--:|--:|
| Before | | 17 | 5 | 0 |
| The lowest start, with all at about a cent | 6 | 0 | 0 | 0 |
| The same | 3 | 2 | 1 | 0 |
| The same, and faster growth by a lower slack; by more weight | 3 | 2; 7 | 0; 1 | 0; 2 |
| The hold for flows of any size | 0 | 16 | 5 | 1 |
| A secret scale: 10 bits under the least of the firms' largest debts within two hops | 0 | 8 | 3 | 2 |
| The same within three hops | 3 | 2 | 0 | 2 |
| The same within the whole piece | 0; 3 | 4; 2 | 0; 0 | 0; 0 |

**The lowest start loses in large nights.** With three more steps, a search for late giants among 2,500 colluders won 14 runs of 80 in its fifth round, and was still climbing. Of the nets that it kept, 5 runs in 102 failed with six more steps, where none had before.

**A secret scale for each piece is the lowest start again.** One firm with a debt of a cent pulls its whole piece down. Every real economy has one, and colluders can add one. The steps are public, so they must serve that case, and the scale would only add its passes.
It left 14 of the 36 nets over 1e-5 short, where 3 were before. Within a few hops the same holds for anybody who chooses their own debts.

**Another window each night** draws the knee from a range by the public coins. With a range of 14 bits, 44 of 96 chains of 2,000 failed, and 29 with three more steps. With 16 bits, late giants won 22 runs of 68.
So it only spreads both failures over the nights.

**A start by each account's own amount** costs no gate, since only the slope beyond the knee changes. Giants start about where they did, so they are not late, and small debts start far lower. By itself it is not enough:

| Slope; knee in bits | More steps | Chains of 2,000, of 48 | Late giants, of 14 |
|---|--:|--:|--:|
| 1/8; 14, as before | 0 | 36 | 1 |
| 3/8; 0 | 0 | 20 | 0 |
| 3/8; −4 | 2 | 11 | 2 |
| 3/8; −6 | 4; 6 | 6; 4 | 0; 0 |
| 2/8; −2 | 6 | 1 | 0 |
| 2/8; −1, with the searched constants | 5 | 0 of 96 | 0 of 28 |

The search was mirrored random steps on about 90 constants, at a fixed cost: 140 rounds of 64 pairs for a pilot, and 80 for large nights. It raised the barrier in the first half by about a bit, and moved a large night's iterations to its first third.
There, at the same cost as before, failures among 48 varied chains of 6,000 to 11,000 firms fell from 20 to 0, and the slope rose from 3/8 to 4/8. We took 5/8 and a lower knee for chains of a few cents.

## Prices that run away

The searched constants lost `fed-necklace`, and a plug that a search had found. Their traces were alike: prices grew thirtyfold in a step until they wrapped around. A subtree's step may be as long as its link's gain, and thousands of ancestors answer the same imbalance.
That was so before too, where 3 runs of 52 on necklaces and rulers failed. Lower limits, momentum and gains did nothing. A public bound on a step, which rises slowly, did.

| Whole bits of a step | Necklaces that fail, of 42 | Worst on three plugs |
|---|--:|--:|
| As many as the night's size has | 9 | 83.4% |
| At most 10; 7 | 2; 0 | 83.7%; 62.5% |
| 3, and one more in each step | 8 | 94.2% |
| 4, and one more in every second | 0 | 93.4% |
| **2, and one more in every second** | **0** | **98.7%** |

It narrows the early steps' gates too. In a pilot it gained nothing, and thin economies lost up to 9e-4, so pilots are without it.

## What the tests caught

- **A circle of 100,000 firms did not come to rest.** The search had made the hold apply to flows of a few cents. A long circle's prices swing, so it was held for twenty steps. The hold is back at 2¹⁸ units, a price must move twice as far to race, and there are two more repeats. Then 0 runs of 14 fail, as before.
- **Colluders could read the others' total** from a near tie of 1,001 giants, since a pilot then lost over 2²⁶ cents on it in 94 runs of 150. Before, 27 did. The barrier of the third quarter is now two bits lower than the search left it, and 9 do. The ring of outliers, which had raised that barrier, exceeds its bound in 11 runs of 288, and before in 5 of 144.
- **A near tie of 100,001 giants** is left slightly out of balance by the tree in about one draw in ten, before and after. The test has one draw. It failed when we moved one sample of the probe for another reason, and passes with that undone. So it will fail by chance in one change of ten.

## What could not be spared

We looked for something needless in a large night's descent, on constants near the final ones. These runs fail among 56 chains and 69 saved attacks.

| Change | Chains | Attacks | Remark |
|---|--:|--:|---|
| None | 0 | 0 | |
| One round less in each mend | 10 | 3 | The worst left 55%. |
| Three steps less | 0 | 3 | 85% |
| Two repeats less | 5 | 1 | 92% |
| One sample less | 0 | 1 | 96% |
| 1.5 iterations less | 1 | 0 | A plane of 400,000 firms lost 2.8e-6, where it lost 5e-8. |

Only the iterations have some slack. A search with one less did worse on plugs (11 runs of 21 for 3), so they stay.

## The result, and its cost

[Quality](../../docs/quality.md) has the rehearsals on fresh seeds. In the model, 0 of 594 chains of 600 to 8,000 firms cleared under 99.9%, 3 of 78 of 16,000 and 20,000, 5 of 28 of 40,000, and 3 of 5 of 60,000. The worst cleared nothing. Before, 9 of 14 of 40,000 failed.
Five economies of 400,000 firms came within 1e-7 of their former totals, or above them.

| The descent of a padded `market` | Steps | Iterations | Gates | Layers |
|---|--:|--:|--:|--:|
| 2,000 firms, before | 28 | 236 | 7.34e9 | 17,971 |
| Now | 33 | 282 | 8.69e9 | 21,827 |
| 400,000 firms, before | 34 | 409 | 1.69e12 | 104,103 |
| Now | 36 | 439 | 1.79e12 | 97,413 |

Other changes of the same day are in those counts, and they are why the full-size night has fewer layers. By itself this one adds 7% to its iterations and 9% to its mends' rounds.

## What still wins

Another model then searched a wider family, of eight shapes and 33 parameters, and confirmed these in the circuit with six draws of the coins each. `crates/clearing/tests/clearing/slopes.rs` has nets like them.

| Net | Fail now; worst share | Before |
|---|--:|--:|
| An honest chain of 2,000 giants, around which only cents circulate | **6; 0%** | At worst 93% |
| A plug of 2,500 colluders with giant loops | **2; 82.5%** | 0 |
| An honest fed line of 3,000 | 5; 62% | 4; 68% |
| Three drained funnels of 1,000 colluders | 5 or 6; 79.8% | 6; 81.8% |
| An honest net of 128 with a trough, whose schedule is unchanged | 6; 0% | The same |
| 88 colluders beside 40 firms, likewise | 5; 48.8% | The same |

A search finds the faults of the constants that it is aimed at. So we also compared unselected draws of that family, in the model. Of 486 honest ones of 2,000 and 3,000 firms, 3 now clear under 99.9%, and 11 before. The worst cleared 19%, and before nothing.
The searcher's own 1,132 honest draws lost over 1% twice, and before five times. But at 500 firms 5 of 240 lost over 1e-5, for 1. Of its 1,600 attacks one won, and before none.

| Searches of equal length, in the model: runs that fail; worst share | Now | Before |
|---|--:|--:|
| Honest nets of 2,000 | 499 of 1,627; 69% | 516 of 1,208; 0% |
| Of 3,000 | 370 of 1,002; 44% | 233 of 755; 0% |
| 1,000 colluders | 11 of 1,320; 91% | 10 of 1,200; 93% |
| 2,500 colluders | **252 of 800; 58%** | 0 of 800 |
| `search.py` from a plug of 2,500; of 6,000, in its last round | **42%; 62%. 61%; 60%** | 4%; 86%. 12%; 76% |

**So it is a trade: large nights are safer for honest economies, and easier for thousands of colluders with giants near the cap.** We kept it, since an honest night's loss needs no attacker.
Our own `search.py`, of five rounds from all three starts, had won none of 1,200 runs at 1,000 colluders and none of 1,200 at 2,500. Five rounds were too few.

**The chain of giants is lost by the repeats.** Of 31 changed constants only that one loses it by itself. Its flows grow a millionfold while the fourth step is repeated, and its prices then run away. We tried to spread those steps over the curves instead.

| Repeats; other steps | 16 evolved honest nets under 99% | Seasonal chains under 99.9% | A near tie of 1,001 giants loses 2²⁶ cents |
|---|--:|--:|--:|
| 8; 25, as built | 21 of 48 | 0 of 486 | 9 of 150 |
| 1; 32 | 0 of 48 | 11 of 402 | 10 of 70 |
| 2; 33 | 3 of 48 | 6 of 804 | 5 of 70 |
| 2; 33, searched anew | 0 of 48 | 5 of 1,224 | 31 of 140 |
| 3; 33, with those constants | 0 of 48 | 0 of 510 | 22 of 100 |

The last row mends it, but takes three more steps, and the near tie then collapses whole, which colluders can use as a probe. We found no constant that stops that in the time we had. It is the best lead: the model's `tuner/spread.args` has it.
A bound on a pilot's price steps, a higher hold and lower gains did not help that chain. For the looped plug, spreading the steps and a lower knee together left 6 failures of 30 for 11, and a worse worst.

**Wrong guesses.** That a start at the very bottom serves every amount. That the hold should be for all sizes. And that the search's gains on chains were free: each of the three faults above was in a kind of economy that it had too little of.
