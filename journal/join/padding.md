# Padding, and the cost outside the solver

**The problem.** A book's counts are rounded up to a multiple of 4, and the solver pays for every account that a shape allows. In a sparse cooperative most of that is padding. We looked for a way to stop paying, and found none that shows the servers no more.

| | Invoices a pair | Padding among the accounts | Accounts with a class of 2 as well | With exact counts | Firms that both owe and are owed |
|---|---|---|---|---|---|
| market, 40,000 firms | 2.5 | 13% | 97% | 87% | 90% |
| The same with one invoice a pair | 1.0 | 6% | 100% | 94% | 98% |
| payments, 15 invoices a firm | 1.15 | 15% | 94% | 86% | 53% |
| Sarafu | 1.0 | 54% | 70% | 53% | 28% |
| 1.5 invoices a firm | 1.0 | 61% | 61% | 43% | 63% |

**Why no circuit can skip it.** Any shape may be real throughout: on a grid, every firm has exactly four partners a side. A circuit that is a function of the shape must serve that economy too. So a smaller
circuit either drops real accounts on some nights, or is chosen by something that the shape does not show.

| Option | Gain | Why not |
|---|---|---|
| Finer classes for small books | Up to a half on Sarafu | It shows servers which firms have one partner, or none. Those are the firms whose trade is easiest to guess. |
| Compact the accounts to a public share of the shape | The same | A grid would overflow it, and lose cleared value |
| Open the number of real accounts, or a histogram of the firms' true counts, and compact to that | Up to three quarters on Sarafu, where 72% of the firms cannot clear at all | What servers see would change with other firms' invoices. A charter could choose it; it needs a second layout, with firms in secret order. |
| One list for both sides of a book | About a quarter | The solver relies on knowing each account's side |

Padding also matters least where time matters most. A night is long only if it has many invoices, and 12 million among 400,000 firms leave 6 to 15% of padding. With one invoice a pair the cost is real accounts, 2.3 times market's.
**We left the classes as they are,** also after [a second look](../circuit/fewer-gates.md#padding).

## Sorting in octal

A comparison by a ripple costs one gate and one layer a bit. With each three bits stored as seven, two sums of products compare a digit, and the chain takes one layer for it. We had refused this once,
[on paper](around-the-solver.md#considered-and-refused-estimates). Now we built both. These are the join's figures on market at 40,000 firms, with five real members on one machine:

| | ANDs an invoice | Products | Layers | A member's CPU | Its memory |
|---|---|---|---|---|---|
| Bit by bit (the commit before "Compare the join's keys in octal") | 7,932 | 8,934 | 3,029 | 23 s | 1.30 GB |
| **Octal** | 6,961 | 24,344 | 1,588 | 39 s | 1.41 GB |

We estimated 45 s less at full size on links of 1 Gbit/s and 20 ms, and ten seconds more on near ones, and took it (`e793f80`). **Then we measured, and took it out again.** At full size a server's peak memory
rose from 11.1 to 14.2 GiB, and at month end to 30. A level of the sort was bound by the processors, and took 4 s on near links and far ones alike, so nothing was gained.

## Smaller things

Pairing off the unlinked accounts took three routes. Now that a route can be run backward it takes two, and so does each round of rings.

| Not built (estimates) | Would save | |
|---|---|---|
| Compare fewer bits at the sort's first levels, with a longer key to keep ties as rare | 300 ANDs, 100 layers | A subtler argument for the one event that leaks |
| Keep the first pair netting's network for the second | 200 ANDs, 200 layers | More state, for seven seconds |
| Sort the receivables only, and merge them with the payables, which are in order already | Nothing | The merge needs keys of 128 bits |
| Match accounts first, and invoices within them | Nothing | Which invoices belong together is secret, so the second step is another whole join |
