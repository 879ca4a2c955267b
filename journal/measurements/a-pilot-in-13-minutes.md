# A pilot between cities in 13 minutes

2027-01-10. These nights had the final constants for their size, but not yet [the fix for idle workers' pages](the-pages-of-idle-workers.md). The old build is `fb3c77eb`.

## On one machine

`tools/bench 2000 market 41`, on 32 otherwise idle cores, in turn. All six nights cleared the same cents.

| | Seconds | Processor seconds | Gates an invoice | Layers | GB a member | Peak GB |
|---|--:|--:|--:|--:|--:|--:|
| Old | 93.9, 92.8, 91.3 | 611, 603, 593 | 291,000 | 102,039 | 3.2 | 0.94 to 0.97 |
| New | 49.0, 50.5, 47.9 | 309, 322, 303 | 152,000 | 29,711 | 1.75 | 1.35 to 1.37 |

That is 0.53 of the time, where the aim is a third. The time fell as the gates did, and not as the layers: on one machine the processor binds, and [pairing](../trips/told-gates.md) and [shallow sums](../trips/shallow-sums.md#where-they-lose) spend more of it to save trips.

With 15,000 firms (`tools/bench 15000 market 42`), the new build was `9310e722`, which has that fix. Again all six cleared the same cents.

| | Seconds | Processor seconds | Gates an invoice | Layers | GB a member | Peak GB |
|---|--:|--:|--:|--:|--:|--:|
| Old | 334.6, 325.9, 324.7 | 4,386, 4,228, 4,209 | 271,000 | 128,456 | 23.1 | 2.05 to 2.20 |
| New | 204.1, 200.1, 192.8 | 2,921, 2,903, 2,805 | 169,000 | 63,091 | 14.6 | 2.22 to 2.36 |

## At 30 ms and 100 Mbit/s

One night of a fresh `market` without padding, on emulated links, beside a full run of the tests. It equalled its rehearsal, and no committee was replaced. Release 0.2.0 had taken 2,784 s on another such market.
A second night, with that fix and another market, also took 771 s and equalled its rehearsal. Its members peaked at 1.07 to 1.17 GB, for 1.30 to 1.36.

| Phase | Seconds | Trips, at 15 ms | Bytes, at 12.5 MB/s |
|---|--:|--:|--:|
| Join and pairs | 28 | 9 | 10 |
| Descent | 508 | 285 | 148 |
| Settlement | 64 | 47 | 10 |
| Splitting | 145 | 72 | 42 |
| **From close to publication** | **771** | **420** | **214** |

The floors are seconds, from a padded rehearsal that counted 27,978 trips and 2.68 GB. So the count of trips meets its aim of 28,000, and the night misses its 600 s.

**Wrong guess.** We took the two floors to overlap. They add up, since a layer's bytes must arrive before the next can leave: 634 s, and the night took 1.2 times that. A member's 106 s of processor lie on the same path.
So trading bytes for trips has reached its end here, and what is left is fewer iterations, a cheaper splitting, and [tours that do not stop the circuit](../exchanges/tours-in-33-trips.md).

## How the trips fell

Each step's own gain is on its page. These are the solver's counts as the changes came, so each depends on those before it.

| After | Trips |
|---|--:|
| `fb3c77eb` | 145,941 |
| [32 workers for passes](../trips/counting-trips.md) | 135,622 |
| [Passes of three trips](../exchanges/passes-of-three-trips.md) | 111,863 |
| [Tours in 33 trips](../exchanges/tours-in-33-trips.md) | 109,179 |
| [A descent of 28 steps](../interior-point/a-descent-in-fewer-steps.md), and [cheaper insurance](../settlement/cheaper-insurance.md) | 60,131 |
| [Paired layers](../trips/told-gates.md) | 35,035 |
| [Shallow sums](../trips/shallow-sums.md) | 29,394 |
| The final constants | 27,390 |
