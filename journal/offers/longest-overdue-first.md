# Longest overdue first

The problem: invoice `3/2027`, due in June, was set off before `950/2025`, a year overdue. Both firms spread an account's setoff for themselves, in the one order that they are sure to share, which is that of the numbers.
They do not share due dates: a bill is often entered with the debtor's own terms, or with none.

| Option | Cost in ANDs an invoice | Verdict |
|---|---|---|
| Put the due date into the invoice's name | 0 | Each differing date loses the invoice. |
| A few classes of age, each spread in turn | about 1,100 a class (estimated) | Four classes cost 5%, and order nothing within one. |
| The creditor sends the debtor each account's last rank and partial amount | about 1,000 (estimated) | Two mechanisms must agree. |
| A switching network in the book, set by the firm | over 1,000 (estimated) | Its bits do not fit into a slot. |
| **The creditor alone spreads, and each setoff goes to the debtor through the match** | 780 (counted, with last days) | Chosen. Both sides have one figure by construction. |

The join gives each slot the position of its match, or its own. That swaps disjoint pairs whatever the books hold, so it is safe to route by. It is the permutation between invoices that [the second join](../join/join.md) was glad to avoid.

**The hard part was ties.** A side had to be strictly ascending by name, which is what kept the sort's keys distinct. Ordered by date, a hostile book can hold one name twice. We first thought that harmless, since the tie is the cheat's own. It is not:
a long run of ties shows in the opened comparisons, its place among the hashes is known to the cheat, and so it counts the honest keys on either side. The order's own bits must therefore join the sort key, and each bit there costs about 55 ANDs an invoice.

A whole date would cost 900. So the slot has a *priority* of 6 bits instead. Slots of one priority are in order of number, and numbers mostly follow dates, so the client gives one priority to each stretch of ascending numbers. That is exact up to 64 stretches.
Beyond, neighbouring stretches share: 640 invoices numbered against their dates are set off in the right groups of ten. ([The priority has since gone](../bugs/order-beyond-64-invoices.md), and the order is exact.)

On `market` with 10,000 firms the night went from 108,862 to 109,643 ANDs an invoice and from 81,402 to 81,596 layers, with the same setoffs. We had expected 150: we forgot that
setting up a route sends 128 bits of tags for each row, which is 550 of the 780. That is about 1% of a night at full size, and by our estimates the rank and partial amount would be no cheaper, since they need the same 6 bits in the sort. 

**That estimate was wrong, and the rank and partial amount are now what runs** ([the figures](../circuit/fewer-gates.md#the-join-and-the-ending)). The rank is the match's position, which the join has anyway.
