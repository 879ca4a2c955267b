# When the schedule is too short

## The problem

Flow moves a hop or two a round, so no fixed schedule is right for every graph. And a flow that is one cent out of balance is not a result at all.
We must publish something valid, and should lose as little as we can.

Running until done is exact, but the running time tells the servers something about the graph. So there are two modes, and the charter chooses. `fixed` opens nothing.
`until-optimal` opens one bit for each block of rounds. An auditor can be told how far `fixed` fell short.

## Keeping what is balanced

Firms joined by flow form islands, and a balanced island is valid alone. The plain method floods outward from every unbalanced firm, drops what it reaches, and
drops everything if the flood has not come to rest. But a ring of 2,000 firms outlasts any flood, so it would zero an economy that it does not even touch.

| Option | Cost, ANDs an account | |
|---|---|---|
| Elect a leader in each island | about 4,000, and 6,000 layers (estimate) | General |
| **Also flood from the largest firms, and keep a flood that comes to rest without meeting imbalance** | 2,300 for all four floods, 1,300 layers | Fails only if every group of large firms touches the trouble. Small healthy islands are lost in that case too. |

The same floods, run once at the start, tell the solver which firms' amounts should set its scales. Market at 4,000 firms beside a separate ring:

| Ring | The market loses |
|---|---|
| 3 firms, 10⁹ or 5·10¹¹ cents | 4e-10; 0 |
| 2,000 firms, 10⁶, 10⁹ or 5·10¹¹ cents | 0; 4e-10; 2e-7 |

## Chains that are tied in

That does nothing for a chain whose ends are in the economy: a chain of 200 made the whole night clear nothing. Flooding a short way from the imbalance and cutting there
does not work, because in a small world three hops reach everybody. An earlier study had a screen that survived 204 of 225 attacks, but it cost 23,000 ANDs an invoice, was tuned on those attacks, and cost an honest
`circle` 3 to 5%.

We built the simple part only. An account is a *link* if it is most of what its debtor owes and most of what its creditor is owed. Links form paths and rings,
so a firm has one successor, and following it takes a free XOR and not a tree of ORs. Each firm passes a 7-bit code back along the links 32 times. One that still sees a code, and never saw its own,
is on something long. Its links are cut wherever they meet other trade. That costs about 600 ANDs an invoice and 500 layers.

Market at 4,000 firms, with structures of up to 2,000 firms added, on the fixed schedule:

| Added | The market's own invoices lose |
|---|---|
| A chain of 50, 200 or 500 with its ends in the market | under 1e-9 |
| A chain or ring, or 20 rings, or nested rings, each member also trading with the market | nothing (they gain) |
| A chain of 2,000 or a ring of 300 through the market's own firms | 9e-5; 1e-5 |
| A chain hidden behind large two-way debts | **everything** |
| A band 20 firms wide and 100 long | **everything** |

So accidents and simple mischief are contained. Determined collusion is not: such members can spoil a night's value, though they cannot make it wrong or learn anything.

Our first version missed a chain of 50. A firm sees its own code by chance one time in five, and we had left no spare passes for its neighbours to tell it.

The price: a ring of more than 32 equal debts through one market firm could have been cleared whole, and is now cut.

## The certificate

ε-relaxation with a weight of 32 rules out improving cycles of up to 32 arcs, not all. So after each block the circuit rounds the prices to whole levels, mends them by Bellman-Ford passes, and tests
complementary slackness afresh at full width. If the flow is balanced but not certified, it secretly doubles the weight. A chain or ring of 200 takes 14 to 18 blocks.
