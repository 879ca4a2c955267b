# Match invoices by a shuffle and a sort, and clear accounts

4 January 2027.

**The problem.** Each invoice is in two books. The servers must find those on which both firms agree, without learning which or how many.

**What we chose, and why.** They shuffle, and then sort by opened comparisons. That takes about 26 comparisons a record, and shows nothing while all keys differ.
The solver then works on *accounts*, the sums between two firms. On a market of 4,000 firms that cut a night from 234,254 gates an invoice to 127,468. The price is that a book shows its number of partners, rounded up.

| What lost | Why |
|---|---|
| Opening a keyed hash of each invoice | It shows the number of matches. |
| A sorting network | About 160 comparisons and swaps a record |
| Solving on invoices | The solver had nearly twice the gates. |
| [Comparing keys in octal](padding.md#sorting-in-octal), which we built | It halved the join's layers and gained no time. A server's memory rose from 11.1 to 14.2 GiB. |
| [Less padding](padding.md) | It would save up to half on sparse economies, but show which firms have one partner. |

**Today** it stands. The join [shares its sort](../settlement/cheaper-insurance.md) with the splitting. See [clearing](../../docs/clearing.md).

## The trials

- [The join, and clearing accounts rather than invoices](join.md)
- [Cheaper and shorter steps around the solver](around-the-solver.md)
- [Short steps in the join and the final check](short-steps-in-the-join.md)
- [The memory of a second night](a-second-night.md)
- [Padding, and the cost outside the solver](padding.md)
- [The join and the splitting at the links' rate](at-the-links-rate.md)
