# The forecast against real nights

10 January 2027.

**The question.** The forecast was fitted to a circuit with fewer gates. Is it still true? It has three parts: an estimate of the work from the books' shapes, a formula for its time, and one for memory.

## The estimate of the work

These are for a `market`. Estimates are those of `9b6b7cb2`, whose full-size schedule is that of `2fecdd39`.

| 400,000 firms, padded to 8 slots | Estimated | Counted in a night on one machine an operator |
|---|--:|--:|
| Gates | 2.42e12 | 2.25e12 |
| Layers | 107,352 | 138,241 |

So gates are estimated 8% too high, and layers 22% too low. A round of splitting is taken to cost 5,800 gates a row, where about 4,800 were counted.

**We did not refit it.** The same estimate feeds [the timetable](../../crates/rules/README.md#the-timetable): the night's reserve, which nights count as small, and which earlier nights are comparable. A change would have needed the fault tests and the measured nights again.

## Time

Both were first nights at full size in one region, with two failures.

| Machines an operator | Forecast, minutes | Took | The forecast was |
|--:|--:|--:|---|
| 1 | 62.2 | 68 | 9% too low |
| 4 | 29.2 | 55.6 | 47% too low |

Our aim is a fifth either way. The second night's hosts were starved, and one such night cannot tell whether four machines still gain what the formula assumes. So its constants stay too.

## Memory

With one machine an operator, the forecast was 12.7 GiB and the highest sample 12.2.

With four machines an operator, the forecast was 6.6 GiB (7,100,164,560 bytes, which is 27,489,080 counted slots). **The highest server had 8.1 GiB** (8,726,974,464), and the workers 3.9. That was `52956807`, in a night with two planned failures and two further changes of committee.

Samples five times a second show where. Servers held 4 to 6 GiB while the circuit ran. **The peak came in the ten seconds after a change of committee,** late in the splitting: server 1 went from 5.2 to 8.1 GiB as it got ready again, and then fell to 6.1. Earlier changes of committee reached 6.9.
Our guess is that getting ready allocates while the last attempt's pages are still held. We did not trace that. An earlier night without failures had 6.4 GiB.
We first blamed the sealing of the result, since most samples end soon after the peak. They had been cut short, and the logs' times showed it.

More bytes a slot would be the wrong cure: from [the earlier month end to the country](the-last-nights.md) the peak grew by less than the 182 that the forecast counts. The forecast also decides how many shards a server holds and what a stand-by keeps mapped, so we left it, and the miss is a known bug.
