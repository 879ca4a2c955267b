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

## The result

Both columns of each pair are the solver's whole circuit, on the same economies, which no search had seen. *Before* is `fb3c77eb`. Layers are the solver's, and both are counted on today's circuit, in which [told gates](../../docs/protocol.md) share layers: the first with the former counts.

| Firms | Nights | Inexact: before; now | Worst loss: before; now | Layers: before; now |
|--:|--:|--:|--:|--:|
| 2 | 8,000 | 0; 0 | 0; 0 | Not counted; 8,432 |
| 3 | 8,000 | 5; 1 | 1.6e-10; 9.1e-13 | 20,531; 8,712 |
| 4 | 8,000 | 7; 1 | 2.5e-11; 1.3e-11 | Not counted; 8,879 |
| 6 | 8,000 | 6; 7 | 3.0e-10; 6.2e-6 | 21,070; 9,275 |
| 8 | 8,000 | 5; 4 | 1.7e-8; 4.2e-12 | 21,413; 12,087 |
| 12 | 8,000 | 7; 5 | 1.0e-8; 7.8e-6 | 21,768; 12,360 |
| 16 | 8,000 | 15; 6 | 1.2e-8; 2.3e-9 | 22,376; 17,749 |
| 32 | 4,000 | 5; 4 | 8.5e-11; 1.1e-8 | 28,891; 22,437 |
| 64 | 2,000 | 10; 2 | 2.8e-7; 1.9e-8 | 29,511; 24,880 |
| 128 | 2,000 | 32; 12 | 1.1e-8; 5.1e-9 | 30,741; 25,834 |

The worst losses at 6 and 12 firms are hundreds of times larger than before or more, and just within the bar. Few errors are behind these figures, so they cannot show a failure that is rarer than one in several thousand. The model can, and it is the reason for the boundary at 12 firms.

## The search

These are the model's results, with layers of the descent as they were counted before told gates. Each search took 7 to 25 minutes of one core. A *large* loss is one over 1e-5.

| Schedule | Firms | Layers | Inexact in 10,000 | Large losses in 100,000 |
|---|--:|--:|--:|--:|
| **The former mend, a step behind** | | | | |
| As before | 8 | 29,000 | 10 | 0 |
| 14 steps, searched | 8 | 11,000 | 19 | 29 |
| 11 steps, searched, in the circuit | 8 | 9,100 | 130 | 150 |
| As before | 4 | 28,700 | 4 | 0 |
| 8 steps, searched | 4 | 5,600 | 90 | 58 |
| As before | 16 | 29,600 | 26 | 0 |
| **[The hesitant mend](a-hesitant-mend.md), by foreseen weights** | | | | |
| 18 steps of 3 iterations, searched | 16 | 13,500 | 20 | 29 |
| The same with 12 samples in a probe | 16 | | 17 | 17 |
| The same with 2 rounds in a mend | 16 | | 14 | 12 |
| The same with 4 iterations | 16 | 15,900 | 7 | 4 to 8 |
| Searched on 20 firms, with the warning of imbalance | 16 | 15,500 | 11 | 10 |
| Searched on 36 firms | 16 | 15,800 | 34 | 6 |
| **The mean of those two** | 16 | 15,400 | 20 | 0 of 48,000 |
| The same | 8 | 15,100 | 5 | 0 of 48,000 |
| **14 steps, searched from that mean on 9 firms** | 6 | 11,500 | 6 | 0 of 64,000 |
| The same | 9 | 11,500 | 20 | 11 |

- **Exactness was easy, and the tail was not.** The first search, of two minutes, was nearly as often exact at 11,000 layers. But it lost 3% of one night in a few thousand, where the former schedule lost at most 5e-7 in 96,000.
- **Those failures follow the coins.** With other coins nearly all of those economies were cleared well in 97 draws of 100 or more. In several the prices ran away to a hundred times a gain, and three iterations did not bring them back. Others balanced at a flow that was too small. So a fourth iteration is worth more than more steps.
- **The search could not see them,** at one run in thousands. Three things helped: searching on more firms than the constants serve, counting a descent that ends far out of balance as a warning, and averaging. We did not measure the warning by itself.
- **Bands still upset the bold sets.** On circles alone, the mean lost nothing in 64,000 nights each of 8 and 12 firms. With 16 firms about one in 10,000 lost several per cent, and a fifth iteration did not mend that.
- **Foresight of one iteration is nearly free.** On one set for 16 firms, waiting for the true weights took 13,500 layers and left 162 of 16,000 inexact. Foreseeing them by one, two and three iterations took 11,900, 11,800 and 11,400, and left 205, 251 and 578.
- **One sweep in the first cycle is enough** up to 16 firms, which saves 177 of today's layers. Four did no better than two. We left the splitting as it was, since it is the insurance.
- **From 13 to 128 firms the gain is a fifth or a quarter.** A set of 24 steps and 21,000 layers was inexact in 6% of nights of 128 firms. Ours was searched from the former constants on 80 firms, and then given half a round more, and from 17 firms an iteration more, since it had 5 large losses in 6,000 without.

**Wrong guesses.** We expected the steps to follow from the firms. They follow mostly from the 40 bits between a cent and the cap, so four firms need half as many as 128.
Keeping each economy's coins fixed in the search, larger perturbations and trials of 15 bits gained nothing that we could measure. Nor did we reach the four or five times that an exact method promised.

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
