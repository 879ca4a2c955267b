# Exchanges beside the gates

**Problem.** At [full scale](../measurements/full-scale.md) exchanges took 28% of the solver's time and used the links at under half their rate.
`Backend` did one thing at a time, so all lanes stopped twice a pass, and no gate ran until the last column had arrived.

**How we measured.** `solver_bench` runs real steps for 400,000 firms on five rented machines with 8 cores. *Far* means 20 ms and
1 Gbit/s each. The machines shared their hosts, and the same step could take a quarter longer a minute later.

## An exchange is a node of the graph

`Machine::exchange` now only records. A table is cut into *parcels* of a few neighbouring columns. A lane leaves its rows when a
parcel's own columns are ready, goes on, and waits only at the first gate that reads the result. The calling thread posts the parcels,
couriers carry them, and a clerk keeps the ledgers behind them. With one lane there is no lane thread: the post pulls the lane along
as an iterator, which keeps small runs cheap and the order of calls fixed.

| How to order it | Verdict |
|---|---|
| Run whatever has arrived | Members would disagree on what a layer holds |
| Least depth, with three layers for every exchange (`cd6b28e`) | Never deeper than before, and the first gain. But see below |
| **Least depth, with a journey that grows with the parcel** | The same for small runs. At full scale more layers, in less time |

A ripple adder needs low bits first, so it starts on the first parcel without anyone saying so. A rehearsal of 300,000 invoices
fell from 63,322 layers to 58,114, with the same output. Every twelfth exchange still runs the graph so far, to bound its size.
Over loopback the CPU time did not change: 17.8 to 19.4 s before and 17.3 to 19.2 s after, for an epoch of 40,000 firms.

| Seconds, old and new alternately (`cd6b28e` and its parent) | Four passes of the descent | A tide of the settlement |
|---|---|---|
| Near, before | 9.45, 9.44 | 7.99, 8.21 |
| Near, after | 8.06, 8.14 | 7.44, 7.15 |
| Far, before and after (one pair) | 25.6 and 21.5 | 21.0 and 19.0 |

## Three layers were too few

A trace showed a price's first parcel leaving three layers before its others. So the schedule took it to have arrived, the lanes waited
350 ms for it, and only then sent the rest and waited again. Now a parcel of 6 million rows is expected after 7 to 13 layers, by its width.
Other parcels leave meanwhile, and a payable's sums run during the receivable's journey.

| Seconds, alternately | Three layers | By length |
|---|---|---|
| A step of the descent, far (one pair) | 23.5 | 20.7 |
| The same, without the next section's change | 23.6, 24.6, 24.6 | 23.9, 23.6, 23.6 |
| The same step, near | 12.8, 12.1, 12.0 | 12.5, 12.5, 11.2 |
| Four steps of the settlement, near | 15.9, 14.2 | 15.2, 13.2 |
| Layers in those steps | 469 and 709 | 577 and 787 |

Those layers are real round trips, though they cost no time while they hide behind a parcel. **`Tally::layers` counts them all**, and three for a
journey with nothing beside it. So at full scale the count now overstates the time that distance costs.

## Gates that can wait

A gate with slack takes the first layer that has room below 7 million gates, unless that would put off a parcel. (A first version allowed
that, and high bits left a second after the low ones.) Charging each layer at least a round trip's worth of gates, we expected 3% of the
descent and 8% of the settlement. The first four rows showed nothing, and we had taken the code out again when the last
came in. It pays only far apart, and only once journeys are long enough to hold the gates.

| Seconds, alternately | With | Without |
|---|---|---|
| Descent, near | 12.5, 12.5, 11.2 | 11.8, 12.4, 11.1 |
| Settlement, near | 15.2, 13.2 | 13.8, 14.8 |
| A flood, far | 7.3, 6.5 | 7.7, 6.6 |
| Descent, far, with journeys of three layers | 19.3, 20.3 | 19.6 |
| **A later descent, far, with journeys by length** | **22.0, 22.2, 20.8** | 23.3, 24.5, 23.1 |

## The pass

Far apart, a lone column took 200 to 250 ms, where its five trips and its bytes need about 80. Timestamps in every pass showed no single cause.

| Finding | What we did |
|---|---|
| `clear_page` was 31% of a profile. The traces of a batch are freed at once, mimalloc returned them to the kernel within a second, and the next pass faulted them in on its critical path | Keep freed pages for 30 s, but only in the solver's steps. With purging off, a step of the descent fell from 8.1 to 7.2 s and four of the settlement from 13.0 to 10.7 s (near, one pair), for 0.6 GiB. [Before](../measurements/full-scale.md), the same setting failed because the join's peak rose |
| The output's mask was drawn after the last hop, and an empty sheet was built before each send | The mask is drawn in a round that the member sits out, and added in the last hop. The king's answer is added as it arrives |
| One column went as messages of 8 KB | As many blocks as fit in a message |
| On AMD a hop of one column costs as much CPU as one of eight (11 ms), and two cost double | Two columns go as bytes |
| Setting up a route drained the links three times | The table follows the probe at once |

Together, in single pairs: far apart, a step of the descent fell from 22.7 s to 19.3 and 20.3, and two routes from 17 to 19 s to 14 to 16.
Nearby, three steps of the settlement fell from 9.2 s to 8.3, and the descent did not move. We did not time these changes one by one.

## What did not help

One trial each, far apart, in one process, on a step that took 19.3 and 20.3 s with the usual settings.

| Guess | Seconds |
|---|---|
| Narrower parcels fill the pipe sooner: two columns, with four or eight couriers | 20.5 and 20.2, with more CPU |
| Three columns, with four or three couriers, so that the first arrives early | 20.9 and 21.2 |
| Eight columns | 19.7 |
| TCP's slow start after a pause is the cost: switch it off | 20.7 against 20.7, on a later step |
| BBR for the couriers, since bursts lose packets | 23.5 against 21.7, on that step |
| Four connections to each peer, not two | 23.0, on that step |
| Gathers are slow on AMD: use scalar loads, or ten `vpcompressb` splits | 0.5 to 0.85 ns a row for all three |

Counted and not built:

- **One set-up for both directions.** The probe could serve as the tags of the inverse route. That saves 3 s after each change of committee, and needs a new argument.
- **Skipping the king** for one column: four trips and 15 bits, in place of five and 13. About 15 ms of 170.
- **Fewer than 13 bits.** Ten trios need nine hand-overs, and three members cannot all learn a sum in fewer than four messages.
- **One permutation for all the hops of a leg.** The pads would still have to pass through each, so it moves work off the critical path only by adding to it.

## What is left

Far apart, that last step sends 1.65 GB, so the links are still idle for two fifths of it. The solver changed while we measured, so figures from
different tables cannot be compared. No whole night was timed with and without this work.
