# Shorter small nights

*10 January 2027*

**The problem.** A night of eight firms took 32,843 layers, and one of three 31,248. Some 170 tests play one or more such nights on real servers, so they set the time of CI, and the demo's 60 firms set that of a first try.

| Layers before | 3 firms | 8 | 31 |
|---|--:|--:|--:|
| Descent | 28,562 | 28,710 | 38,037 |
| Settlement | 1,691 | 1,714 | 2,570 |
| Splitting | 364 | 1,665 | 2,492 |
| All else | 631 | 754 | 1,057 |

A Newton step costs about 345 layers with its first iteration, and 132 for each further one. The bar was to be exact to the cent as often as before, and to lose at most 1e-5.

## The judge

Its economies are of eight kinds in equal shares, with exact optima: markets, thin ones, sparse ones with amounts of up to 40 bits, circles, ties, cents, giants and attacks.
A rehearsal of eight firms takes a second, which is nearly all the cost of its layers. But firms that no debts connect do not affect each other. So the judge runs hundreds of economies side by side in one circuit, on the schedule of one, for 5 ms each.

## An exact method for a handful of firms, which we did not build

We counted rounds in a throwaway model, on 40,000 of those economies for up to 8 firms and 16,000 for 16. Layers are calculated.

| Rounds: median; worst | 4 firms | 8 | 16 | Layers for 8 |
|---|--:|--:|--:|--:|
| The ε-relaxation of `exact/` from nothing, in pushes | 5; 17 | 19; 75 | 43; 149 | 6,500 |
| The same along all arcs of both sides at once | 4; 12 | 12; 41 | 29; 89 | 4,000 |
| Primal-dual with whole prices, on the matrix of all pairs | 5; 14 | 10; 37 | 19; 73 | 1,700 |
| The same, after hill-climbing on the debts for the worst case | 14 | 74 | 336 | 3,400 |

Limiting pushes to what a sink lacks changed little. Pushing and pulling in turn did no better, and with that limit it cycled. Two pushes a round need 0.6 times the rounds.

That would have made a night of eight firms four to five times as short. But it is a second solver of about 170 lines that deletes nothing, and serves mainly our tests. It would also take the descent out of nearly all tests on real servers.
And it has no coins, so colluders could build its worst case, which grows faster than the square of the firms.
