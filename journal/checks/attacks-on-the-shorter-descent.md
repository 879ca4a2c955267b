# New economies and attacks against the shorter descent

2027-01-10. A model that had no part in the search for constants wrote these, and rehearsed them in the whole circuit against OR-Tools.

## What it aimed at

A short descent has few steps in which flows can grow and shrink, and few rounds in which to mend its tree. So `tools/scales.py` has ten honest shapes with structure at many scales: nested markets, a necklace, amounts that follow a ruler's marks, forks whose ways differ by one debt, and more.
`tools/attacks.py` makes ten attacks of them, by scaling them up and leading their long circles through honest firms.

## Against the first constants, with 20 to 29 steps

| | Runs | The descent of `fb3c77eb` | The first constants |
|---|--:|--:|--:|
| Ten shapes, at 200 and 2,000 firms: worst loss | 40 | 0 | 1.3e-8 |
| The same at 20,000 | 10 | 0 | 1.0e-5 |
| Nine attacks: honest firms' worst share | 9 | 100% | 99.99996% |
| `fed-harvest`, on seven seeds | 7 | 100% | **2.6%**, and only one over 99% |

That last attack made the search take fed nets among its cases, and [the schedule longer](../interior-point/a-descent-in-fewer-steps.md#why-not-21-steps). The search had nets of its own making, but their author had read ours.

## Against the final constants

Since that family was now known, we varied it: four kinds of net, with 1,500, 3,000 and 15,000 colluders.

| | Runs | Worst |
|---|--:|--:|
| Ten shapes, at 130 and 2,000 firms | 20 | No loss |
| Four nets and eight fed shapes of 1,500 colluders, beside 500 firms | 24 | 100% |
| Seven larger nets and four of the first attacks, beside 1,000 firms | 11 | 100% |
| `dense-fed-net`, with three seeds for the coins | 3 | **2%, 9% and 37%** |
| The same with the descent of `fb3c77eb` | 3 | **4%, 5% and 6%** |

**So an attack that nobody knew spoils a night, and did so before.** Its 15,000 colluders need 2,000 ordinary debts with honest firms. We did not look for the fewest that suffice, with either descent, so the shorter one may fall to fewer.
The result stays valid. [The splitting cannot save it](../settlement/cheaper-insurance.md#what-the-splitting-cannot-save), since the flow has spent the honest invoices on circles through the net, and nothing uses them again once those are dropped.

**Wrong guess.** We expected the ruler and the necklace to defeat the mend, and they lost next to nothing. The one that worked was the plainest: a long random net with amounts of every size.

## A last check

The final constants for these sizes, on a fresh seed:

| | Runs | Worst |
|---|--:|--:|
| The 16 ordinary, real and thin kinds, at 2,000 firms | 16 | No loss |
| The 28 awkward shapes, but for `whirl` | 27 | 8.2e-6 |
| `whirl`, on that seed and 15 more | 16 | **1.01e-3** once, and otherwise no loss. The old descent lost nothing in all 16. |
| All attacks but `ballast` and `dense-fed-net`, on `nightly` with 1,000 firms | 65 | 100% |

```sh
tools/quality.py --suite scales --firms 130 2000 20000 --seeds 81
tools/quality.py --economies nightly/dense-fed-net nightly/fed-harvest --firms 1000 --seeds 81
```
