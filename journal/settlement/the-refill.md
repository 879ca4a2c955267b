# The refill

10 January 2027. **The last cycle of sweeps now follows the splitting, and begins by putting back what that has dropped in small amounts.**
In a model this halves what honest firms lose to late giants, and a full-size night has 12 sweeps for 15. It is no cure: a search still finds a draw that leaves them 65%, [a wider one wins nearly every draw](#a-later-search-beats-it), and plugs and the seasonal chain gain nothing.

## The problem

Where the descent fails, the swept flow mostly still [contains a valid one](../interior-point/a-low-start.md#the-cause) that leaves honest firms 99%. The splitting pairs arcs blindly, and loses that.
We wanted a settlement that keeps it, at no higher cost.

Figures are from the solver's port in C++, with [this patch](refill-model.patch) on top of [the first](../interior-point/low-start-model.patch), unless they say *circuit*. Its table never overflows.
We saved the descents that three sweeps did not balance, and settled each with four coins. Shares are of the least that an exact optimum leaves honest firms, in a `market` of 1,000.

| Set | Runs | From |
|---|--:|---|
| Late giants | 712 | 28 nets that a search had found, under the low start and under the lowest |
| Plugs | 108 | The saved plugs, under the descent of 63808975 |

## Three kinds of failure

**1. A giant imbalance among giants.** About 1e10 cents are left in the colluders' net. The splitting drops a tenth to a half of the net's flow, and so as much of the 5e7 cents that honest firms send through it. Those would easily fit into what is left.

**2. A lump before many thin accounts.** A settling gathers 4e6 cents at one colluder, whose 50 ties carry 1e5 each. A sweep takes one account a firm, and so removes about a tenth. The splitting then drops twenty times the lump.

**3. A plug.** Its imbalance is as large as all that should pass it. In the seasonal chain, **even the best valid flow within the swept one has only 48% to 99% of the optimum** (ten runs). No splitting can cure that, however it pairs.

## What we built

It serves the first kind.

1. Two shorter cycles, and the splitting. Its result is kept in case all else fails.
2. Each account gets back what was dropped of it, unless that is 2²⁴ cents or more. The imbalance is then where the small flows meet the giants, and the giants have room in both directions.
3. A third cycle. Each component takes its flow if that balances, and otherwise the splitting's.

Where the mean imbalance was under about 2²⁴ cents, everything is put back, and the sweeps simply go on. So a full table or an open circle costs nothing there if the third cycle balances. The sweeps went by that mean already, so no new kind of choice can be read.

| Sweeps in each cycle; ‖ is the splitting | Late giants: under 99%; 97%; 90% | Worst | Mean loss | Plugs: mean loss |
|---|--:|--:|--:|--:|
| The swept flow of 5, 6, were it valid | 30; 0; 0 | 98% | 0.16% | 0.04% |
| 5, 6 ‖, as before | 146; 109; 41 | 63% | 1.80% | 11.3% |
| 5, 6, 6 ‖. Beyond 65,536 firms there were 5, 6, 4. | 95; 70; 30 | 56% | 1.36% | 10.9% |
| 3, 3 ‖ 4 | 98; 77; 20 | 76% | 1.05% | 11.0% |
| 5, 3 ‖ 3 | 99; 60; 22 | 71% | 0.96% | 12.6% |
| **4, 3 ‖ 4, up to 4,096 firms** | 93; 60; 23 | 76% | **0.90%** | 10.6% |
| **4, 4 ‖ 4, beyond** | 81; 49; 16 | 77% | **0.75%** | 8.5% |
| 5, 6 ‖ 4 | 68; 44; 10 | 81% | 0.59% | 10.4% |

Nights of up to 128 firms have no refill.

**Why a large night can do with fewer.** Three planes of 400,000 firms, which once needed all sweeps, now balance after one. Of 146 economies and attacks of 2,000 to 20,000 firms, in two runs each, 272 runs balanced within three sweeps. The honest one that took longest needed nine.

**A fresh search** from late giants, of 640 runs against each settlement, left honest firms under 99% in 19 runs before and in 9 now. The worst were 64% and 65%.
The options of the model are `light=3 refill=1 abs=24 meangate=24 c1=4 c2=3 rsweeps=4`.

**In the circuit** we rehearsed the four nets that failed most often in the model, with 12 seeds each. Five runs left honest firms under 99% before, at worst 85%, and none does now.
All of this is with the low start. The start that follows the amounts came later.

## Cost

Counted on a padded `market` of 2,000 firms, a night has 0.6% more gates and 1.5% more trips, for one more mend and settling.
Beyond 65,536 firms it has three sweeps fewer, and as many mends. By calculation that is about 15e9 gates, or under 1% of a full-size night. Nothing was timed.
**The splitting itself is as dear as it was.** We found no way to shorten it that keeps its guarantee.

## What failed

These changed only the splitting, after 5 and 6 sweeps. They are on two coins, and with netting in every round.

| Idea | Late giants under 99%, of 356 | Plugs, of 54 | Remark |
|---|--:|--:|---|
| None | 71 | 44 | |
| Pair both lines in the same order | 80 | 46 | |
| The outside at the lowest place of a line | 77 | 45 | |
| Unbalanced firms rank highest; their neighbours next | 66; 69 | 43; 38 | |
| Ranks by distance from the imbalance, up to 4; 10 | 95; 108 | 38; 48 | |
| The reverse, up to 1; 4 | 75; 83 | 43; 42 | |
| Firms with giant flows rank highest; lowest | 75; 108 | 40; 48 | |
| Of parallel arcs, drop the shortest first | 63 | 37 | |
| **Drop the largest first** | 54 | 41 | Small circles hide in small arcs. |
| Drop all down to one level; last those through a small account | 52; 57 | 41; 40 | |
| The anchor | 71 | 37 | |

Dropping the largest first also helps beside the refill: 0.73% for 0.90%. It needs the size's length in the key of each netting round's sort. We did not build it, and it is the next thing to try.

These changed the refill. We tried them while the model's light rounds had a mistake, which dropped circles of two arcs. So compare them only with each other: without a refill the mean loss was 2.40%.

| Variant, after 5 and 6 sweeps | Late giants: mean loss | Remark |
|---|--:|---|
| **By each account's drop,** of 2²²; 2²⁵ cents | 0.81%; 0.78% | |
| By the largest drop, or flow, at both of its firms | 0.81%; 0.82% | |
| By the largest drop, against a 128th of the imbalance | 0.90% | |
| Nothing is put back beside a giant; beside an unbalanced firm | 0.76 to 1.35%; 1.23% | Meant for the second kind |
| The giants' flows are shaved, to give them room | 0.94 to 1.16% | |
| A firm spills its lump over all arcs downhill, in every sweep | 0.42 to 0.59% | 2.04% without the refill. It needs a running sum over all accounts in each sweep. |
| Three cycles after the refill | 0.64% | **Plugs then lose 1.9%, for 14.9%.** Too dear, and the low start has ended those plugs. |

**Wrong guesses.** We expected ranks by distance to keep the dropped paths near the imbalance. They made it worse, probably since a slope of ranks needs more rounds. And for some minutes the model's mistake made light rounds look 1.4 times as harmful as full ones. They are 1.08 times.

## A later search beats it

Another model then searched a wider family, against the start that follows the amounts. Three nets of 1,000 colluders with about 70 ties each way left honest firms 80% to 90% in the circuit, in nearly every draw. They won as often before both changes.

We traced one. It is a failure of the second kind. About 3e6 cents stay out of balance, which is nothing to the giants, and more than all ties carry. Each sweep removes a twentieth. The splitting drops nine tenths of the ties' flow, along some twenty honest accounts.
The refill puts everything back, does not balance, and is thrown away whole.

| Runs under 99%, of 12; the worst | The three nets | A plug of 2,500 with loops |
|---|--:|--:|
| As built | 12, 11, 11; 80% | 11; 68% |
| 5, 6 ‖, as before | 12, 10, 11; 82% | 8; 63% |
| Drop the largest first, and spill | 12, 10, 11; 80% | 8; 74% |
| Three cycles after the refill | 12, 9, 11; 80% | 8; 68% |
| Floods of 200 passes | 12, 11, 11; 81% | 10; 68% |
| Nothing is put back beside a firm whose flows are four times the imbalance | 11, 10, 11; 80% | 12; 68% |

None mends it, and the plug may win more often with the shorter cycles. The last row leaves a tenth of the imbalance and 98.8% of the honest flow in two traces, so a second splitting after it might keep most. That would double the dearest part of the settlement, and we did not try it.
Two honest economies that the search found fail as often under either settlement.
