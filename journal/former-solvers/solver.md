# The solver, as a circuit

[The search](solver-search.md) was done in plain simulation with estimated costs. This entry is about the real circuits, with counted costs.

## The problem

In the clear, a maximum circulation on 12 million invoices takes under a minute. On shares nothing may depend on the data: every
pass touches every account, and the number of passes is fixed in advance. So the usual fast methods, which go only
where the trouble is, are no use. The studies that we started from tried cycle cancelling (58 to 80% of the optimum),
exact primal-dual methods (four to six times the rounds), and pushing in one direction only (three times). Two methods survived.

- **A, alternating ε-relaxation.** Integer, indifferent to scale, exact if left to run.
- **B, a primal-dual descent and then pushes on narrow words.** Cheaper, rarely exact, and fragile when amounts are uneven.

## What we built

All on market at 4,000 firms and 120,000 invoices, by `gridlock rehearse`. All reach the optimum here.

| | Commit | ANDs an invoice | Layers |
|---|---|---|---|
| A on invoices | `baseline` | 234,254 | 159,873 |
| A on accounts | 9b0cdbe | 127,468 | 171,610 |
| Descent and settlement on accounts | 92117cf | 62,252 | 43,647 |

The first two count 6 layers for an exchange and the last 3, which is what the committee turned out to need. At 3, the first would be about 150,000.

A cost half as much again as its estimate of 151,000. Amounts have 40 bits rather than 31, padding adds a tenth, and we kept a label counter on both sides of each invoice.
It also cleared nothing on `deep` at 4,000 firms, where it did not balance in time, and lost 8e-4 on `wild`. The new solver loses 2.5e-4 and 2e-9 there.
A's noisy warm start was removed after 9b0cdbe. Its tides live on in `exact/`, because they lead to a certificate and B does not: `until-optimal` starts them
from B's flow and prices.

## Making it shallow

The first circuit for the new solver had 92,152 layers at 40,000 firms. On real machines a round trip took 3 to 20 ms even in one data centre, so layers
cost as much as gates.

| Change | Saves |
|---|---|
| Apply the divisor's second bit before the shift, where it overlaps the sum, and add the price with a look-ahead adder. Per-firm gates are 14 times cheaper than per-account gates. | 123 to 100 layers a pass |
| Send a round's push in the same exchanges as its label passes | Two exchanges a round, and their gates overlap |
| A tide's first labels as a countdown flood, with 2 to 5-bit counters in place of 9 | About half the gates of those passes |
| In that flood, OR a firm's accounts by XORing public 7-bit codes, which is free, and testing the sum. It misses a double arrival once in 127, which only makes a label too high. | 13 layers to 3, whatever the largest firm |
| Keep each firm's excess ready for the next tide | A 32-bit negation, an exchange and a sum for each tide |

Together: 85,842 to 71,643 layers on `circle` at 40,000 firms, on the same schedule.

## Wrong guesses

- When the new circuit first failed to balance on the Sarafu data we hunted for a porting error, and changed a rounding for nothing. The simulator, given the same
  parameters, was no better. The failure was real: one large firm was left pushing through thin arcs, one a round.
- We took the scale of the solver from all accounts. A ring of 3,000 firms with large debts, not even connected to the market beside it, then set the scale and spoilt the market.
  A test caught it. See [the next entry](when-the-schedule-is-too-short.md).
- The search proposed a lean schedule for 400,000 firms and a long one for 40,000, which would have met every stated target at about 55,000 ANDs. We refused it. A cooperative
  should not get a weaker solver by growing, and the lean one clears nothing on `circle`.
  That choice has a price in minutes. Time on separate machines follows the gates, so we estimate 17 minutes for the lean schedule against the 26 measured.
