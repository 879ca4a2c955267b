# Exchanges beside the gates

**Problem.** At [full scale](full-scale.md) exchanges took 28% of the solver's time and used the links at under half their rate.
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
| Simulate a clock with a model of the links, and fill each wait with layers | It adds round trips whenever the model is wrong, and the count of layers would depend on it. Not built |
| **Least depth, with three layers for an exchange. Use the model only inside the slack** | Never deeper than before, so `Tally::layers` is still the critical path |

A ripple adder needs low bits first, so it starts on the first parcel without anyone saying so. A rehearsal of 300,000 invoices
fell from 63,322 layers to 58,114, with the same output. Every twelfth exchange still runs the graph so far, to bound its size.

| Seconds, old and new alternately (`cd6b28e` and its parent) | Four passes of the descent | A phase of the settlement |
|---|---|---|
| Near, before | 9.45, 9.44 | 7.99, 8.21 |
| Near, after | 8.06, 8.14 | 7.44, 7.15 |
| Far, before and after (one pair) | 25.6 and 21.5 | 21.0 and 19.0 |
