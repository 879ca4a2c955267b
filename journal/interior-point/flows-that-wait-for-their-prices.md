# Flows that wait for their prices

10 January 2027.

**The problem.** [A dense one-way net of 15,000 colluders](../checks/attacks-on-the-shorter-descent.md) left honest firms 2%. Of 13 random nets of 15,000 to 60,000 colluders, with 4 to 16 debts each, 11 spoiled the night in the model.

**The cause.** We printed flows and gains by the length of a debt, on a net of 60,000. Its prices must slope by nearly 1 a firm. The longest debts are the stiffest against that slope, so it can grow only as they become lighter than the short ones.
That multiplied it by 2 to 3 in a step, and it needs ten such steps. Meanwhile the short debts grew eightfold in each, and were full after four. Then the slope grew by only 1.5, gains ran away to millions, and the flows never drained.

So the short debts must grow *against the long ones*, but need not grow at all.

**What we built.** An account's flow is halved after a step if it is large, is nearer to zero than to its capacity, and its debtor's price *races*: the last iteration moved it far, and away from zero.
Halving all flows of a region keeps their balance and their proportions. In the first steps, a net's prices move by 15 to 200 in an iteration, and nine in ten of those of a tangle of giants by under 4.
The rule is local, so no number is shared, and it opens nothing. The first steps also have more momentum, and giants start a little lower.

## The options

All are from the model in C++ of `calmer-model.patch`, with one coin unless they say otherwise. *q* is about the mean log₁₀ of the error, so lower is better. Each is by itself, on the former constants and 17 nets of 5,000 to 60,000 colluders.

| Change | *q* | Nets that fail |
|---|--:|--:|
| None | 1.2 | 10 or 11 |
| The probe counts clamped accounts 1, 3 or 6 bits lighter | 1.3; 1.7; 1.9 | 9; 12; 12 |
| A public ceiling on flows, which rises later | 1.0 | 7 to 9 |
| No growth in five steps; at most double in eight | 0.3; 0.2 | 6; 5 |
| Trials keep a share of the room | 4.1 | 17 |
| A room falls by its gain, up to 2, 4 or 8 bits | 0.6; 1.7; 2.7 | 6; 11; 14 |
| A room falls as far as its slack rises | 0.5 | 6. It broke ten other economies. |
| Weights fall with the square of the gain | 4.1 | 17 |
| Prices are extrapolated by one step's move; by two | 0.7; 0.6 | 7; 6 |
| 1, 2 or 3 eighths more momentum in six steps | 0.5; 0; −0.7 | 6; 5; 3 |
| All flows are divided by 8 after each of four steps | −0.6 | 3 |
| All giants start at the knee | 0 | 5 |

**Wrong guess.** We set out to stop all growth until the prices had come to rest. But then the slope stalls too: after seven such steps it was 570 of the 50,000 that it needs.

The last three rows delay honest giants, which have no steps to spare. So we looked for a sign that tells the two apart. These are on constants between the former and the final ones, and on five nets of 28,000 and 60,000.

| Rule | Nets that fail | Giant near ties that fail |
|---|--:|--:|
| None | 7 or 8 of 10 | 3 of 10 |
| Four more iterations in the first steps; a fifth more momentum | 7; 5 of 10 | |
| Halve where a price moves fast | 2 of 10 | 6 of 10 |
| Quarter there; halve full accounts too | 2 of 10 each | 4 of 4 each |
| Halve where it did so twice in one direction | 2 of 5 | 2 of 10 |
| **Halve where it moves fast and away from zero** | **1 of 5** | **2 of 10** |

Near ties race too, but swing back. One choice for the whole economy was no better for them.

## What is left

Nights of up to 2,048 firms got the rule and nothing else. With it 1 run of 246 on their nets and tubes fails, where 6 did.

**A net of 60,000 colluders can still win.** One of our three does so with every coin. With the rule in all steps it nearly came to rest, but quartering late flows cost honest firms up to 37%.

The [auditor's bound](../../docs/upper-bound.md) is a thousand times too high on the net of 15,000, even where it is solved. So an audited night says that it fell back.
The test of the known bug had asked that it does not. It now asks that the night balances, and that honest firms keep 99% of what an exact optimum leaves them.

## A wavy net

A model that had not seen the constants then judged them on new nets. Six of up to 25,000 colluders left honest firms 100%. But `wavy-net` left them 77%, where the former descent left 35%. It has only 6,000 colluders.
Its flows come within a tenth of the optimum, and then its prices run away. These are runs of the model on that one draw:

| Change, each by itself | Runs that fail, of 12 |
|---|--:|
| None; no hold; a hold in all steps | 9; 12; 9 |
| Exact trees; two more rounds in each mend | 5; 9 |
| Five more steps; five more iterations in each | 6; 1 |
| A subtree's longest step is halved; doubled | 12; 4 |

So the limit on a subtree's step holds the prices back. With four times that limit in the first two thirds of the steps, 4 of 25 runs on five such nets fail where 18 did, and none of 18 dense nets where one did.
But giants and near ties then lose 0.25 and 0.7 in *q*. We did not take it, since the tests of quality have not run with it. It adds 200 to the first two numbers of `limit` in `tuning/large.rs`. [We later took half of it](rulers-and-wavy-nets.md).
