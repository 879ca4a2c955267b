# The clearing computation of `f74d5809`

This was the manual's page on the solver that [the interior-point method](../interior-point/the-interior-point-solver.md) replaced.

This page explains what the servers compute each night, and where the result can fall short. It needs no knowledge of the cryptography.

## The problem

Suppose that Ann owes Bob 50, Bob owes Cid 30, and Cid owes Ann 40. If all three debts are lowered by 30, nobody is richer or poorer, and 90 need not be paid.
The amount by which an invoice is lowered is its *setoff*. A run looks for setoffs in whole cents, each between zero and its invoice, such that every firm's
setoffs on what it owes equal those on what it is owed. Among all such sets it wants the one with the largest sum. This is known as multilateral netting.

It is easier to think of a network. An invoice is *confirmed* if the books of both its firms list it alike. All confirmed invoices from one firm to another add up to an *account*, which is an arc from the debtor to the creditor. Their sum is the account's
*capacity*, and the sum of their setoffs is its *flow*. A firm is *balanced* if as much flows in as out, and the difference is otherwise its *imbalance*.
A flow is *valid* if it keeps to the capacities and every firm is balanced. To find the largest valid flow is a minimum-cost circulation problem with cost −1 on every arc.

An ordinary solver does that in seconds, but it follows the arcs, and so would show the servers who trades with whom. Ours is one boolean circuit, which the servers evaluate on secret shares.
The circuit is *oblivious*: which gates it has depends only on the [public shape](../../docs/threat-model.md) of the books, that is, on their padded sizes. It cannot skip a firm that needs no work, or stop because it is done.
Its cost is counted in AND gates, which take bandwidth, and in *layers*, which are the rounds of messages that must follow one another. Each takes one or two trips across the network.

## A night from end to end

```text
 books ─► carry forward ─► join ──┐                                     ┌─► distribution ─► final check ─► statements
                                  │      crates/clearing: may open      │
 ─────────────────────────── the network ────────────────────────── a flow ───────────────────────────────────────────
                                  │      crates/solver: cannot open     │
     ┌────────────────────────────┘                                     └────────────────────────────────────────┐
     ▼                                                                                                           │
   pairs ─► rings ─► first solve, ───► solve in cells ───► solve in other cells ─► pivots ─► pairs ─► rings
                     on all firms        ▲            │        ▲                  │  ▲
                          └─► first cut ─┘            └─► second cut            polishes

   each solve:   tighten ─► find the scale ─► descend (PDHG) ─► balance (sweeps) ─► keep it, in each cell that gained;
                                                                                     elsewhere keep its circles (splitting)
```

The upper half turns the books into a network, and a flow into statements. It may *open* a secret value, that is, make it public. The lower half is the *solver*, which may not.
It tries three times to reach the optimum, and each try is a [solve](#a-solve). The last two are confined to secret groups of firms, the [cells](#cells), and a *cut* is one division into cells. Up to three more, the [polishes](#polishes), come among the pivots.

The circuit is divided into *steps* of some seconds each, and under a minute at full size, and the servers can take a checkpoint between any two. Each of the two crates lists its steps in `src/stages.rs`.
`gridlock rehearse --invoices F` runs the same circuit without secret sharing, and prints its cost under these names:

| Name | What it does |
|---|---|
| `carry forward` | It subtracts from each invoice what earlier runs have set off. |
| `join` | It finds the invoices that both firms confirmed, by shuffling and sorting them, and adds them up to accounts. An account lies in both firms' books, and a secret permutation connects the two copies. That permutation is how a firm sends a number to its trading partners. |
| `pair netting`, `rings` | They clear [two kinds of circle](#pairs-and-rings) exactly. |
| `descent`, `settlement` | These are the two halves of [the first solve](#a-solve). |
| `cells: …` | These find [the cells](#cells) and make the solves in them. `cells: clustering` includes the part of each descent that runs in the same layers. |
| `splitting` | It [keeps the circles](#splitting) of a solve that did not balance. |
| `pivots` | They [fill the long and the giant circles](#pivots) that are left. |
| `polish` | These are [further solves on the whole economy](#polishes), without their splitting. |
| `bound for a verdict` | It runs only in a night that [may stop early](#three-modes). |
| `certificate`, `further blocks` | They run under [`until-optimal`](#three-modes) only. |
| `distribution` | It spreads each account's flow over its invoices in the order of the creditor's book, which is that of the due dates. The debtor's copy is told at which invoice the flow ended, and how much that one got. The join has told it where each of its own stands in that order. |
| `upper bound` | It finds [a bound on the optimum](../../docs/upper-bound.md), if the charter names an [auditor](#three-modes). |
| `final check` | It sets all setoffs to zero if any is over its invoice, if any firm is out of balance, or if the two firms' copies of one differ. |

From the first pair netting on, the solver always holds a valid flow, and every later part either raises its total or leaves it alone.

## Pairs and rings

If two firms owe each other, the smaller debt can be set off on both. *Pair netting* does that at the start and again at the end, and before the pivots for what lies beyond 2⁴⁴ cents. It cannot fail, and so it is a floor under every result:
whatever anybody books, no two firms are left owing each other, and the total is at least what pair netting alone would give ([the argument](../guarantees/the-floor.md)).

A *ring* is a circle of firms in which each one's debt to the next is among the debtor's largest debts and among the creditor's largest claims. The solver finds the smallest debt on every ring by pointer jumping, in a number of rounds that
grows with the logarithm of the ring's length, and sets it off all round. That clears circles which are too long, or whose debts are too large, for a solve.

## A solve

A *solve* starts from a valid flow and tries to raise it to the optimum. It has four parts.

**Tightening.** An account cannot carry more than its debtor can receive or its creditor can pay. A few passes lower the capacities accordingly, which removes dead ends and changes no valid flow.

**Scale.** The solver works in fixed point, so it must first choose a unit. It goes by the *typical* size, which is the capacity that an eighth of the accounts reach. It is capped near the size of the median firm's largest debt, so that a minority of firms cannot move it far.
A solve *clips* outliers: it lets no flow change by more than a fixed multiple of the typical size. Otherwise a few giant debts would make its arithmetic too coarse for everybody else.
The first unit follows the largest account, but only in [five steps](tolls.md#the-scale-and-what-it-shows), because a firm's setoffs can show it.

**Descent.** Every firm has a *price*, which starts at zero except in a polish. An account's *gain* is 1, plus its creditor's price, less its debtor's. In each iteration every flow moves in the direction of its gain, and every firm
lowers its price if more flows in than out, and raises it in the opposite case. This is the primal-dual hybrid gradient method (PDHG) of Chambolle and Pock. Each account adapts its own step size, or *stride*, which doubles while the flow keeps its direction, and halves when it turns.
The iterations are grouped into *stints*, each with a finer unit than the last. A flow has 44 bits or more, but a stint works only on a *window* of 15 bits around its current value, which makes an iteration cheap.
The descent ends very near the optimum, but most firms are still a little out of balance.

**Settlement.** A few *sweeps* remove that imbalance to the cent. A sweep first runs a *flood*, which is a shortest-path search that spreads by at most one arc in each pass.
If the sweep is to move surpluses, the flood starts from the firms with a shortfall, and the other way round. An arc counts as short if it has much residual capacity and loses little at the descent's prices. The flood gives each firm one arc to a parent, so these arcs form a forest.
Then all imbalance moves up the forest at once: what a firm hands to its parent is the sum over its subtree, less what arcs below it could not carry. Those sums take the same few layers however deep the forest is,
because they are prefix sums along its Euler tour, which can be [opened without revealing anything](../../docs/forest.md). What is left over waits for the next sweep, which has another forest.
In two of the sweeps in cells, a firm that is left with a large lump also *spills* it over its other arcs.

An ordinary economy balances within about eight sweeps. One in which debt must travel very far may not, and a flow that is one cent out of balance is not valid.

## Splitting

So a solve that has failed keeps the closed circles of its change, and drops the rest. If Ann passes something to Bob, and Bob as much to Cid, one arc from Ann to Cid can stand for both. That is *splitting off*.
An arc that comes to lead from a firm to itself is a closed circle. All firms split at once, the lightest first, in rounds of two [oblivious sorts](../../docs/graph.md) each. The paths that the arcs stand for grow geometrically,
so 16 to 40 rounds close nearly all circles, however long they are. The closed amounts then go back through the rounds to the accounts.

The result is valid by construction, for any flow and after any number of rounds. What is lost is the circles that did not close in time, and one path for each cent of imbalance.
A cooperative of over 128 firms splits after its first solve and after its second, and every polish does.

## Pivots

A solve cannot see round a circle of more than about 60 firms, and clips giant debts. So every run makes 8 to 156 *pivots* after its last solve, and before the last pair netting. This is policy iteration.
Each firm follows one account on which it could set off more, or one on which it could give some back. In a pivot, every firm changes to the account that leads to the longest chain of gains. A circle that this closes never loses, and is filled up to its narrowest account.
A pivot takes the same layers however long the circles are. It clears one circle in each tree of firms, so it is slow where very many long circles share the same firms.

A dead end can be longer than the circle beside it. Every firm then follows the dead end, and they leave it one firm a pivot. So from 64 firms on, 36 of the pivots look past dead ends, in three ways.
In 16, the firms that at least eight others have followed in vain gain nothing. In 20, each firm follows its debtors and not its creditors, and so never enters a dead end that leads away from the circle.
In two, every firm *keeps upstream*: the number of each firm's followers is passed on along all accounts for eight steps, which marks the whole width of a band, and each firm takes the account that leads to the lowest number.

That gets past one band, and not past several. So from 512 firms on, dead ends are *peeled* off before the last eight pivots. A pass drops each unpaid account whose creditor has nothing left to pay, or whose debtor has nothing left to receive.
It moves only one bit, so a night has time for up to 1,024 passes. This comes last, because by then the circles that would stop it have mostly been cleared.

## Polishes

The first solve takes its scale from the capacities, and is blind if most of them are far above what any circle can carry. A *polish* is one more solve on the whole economy, in which a flow may change by only two to four times what already passes through its firms.
That sets its scale. The second may change no flow by more than 2³⁴ cents, and the third by no more than 2²⁶, so no number of giants can keep the scale coarse. Each goes on from the prices of the solve on the whole economy before it, so they also reach further than one descent.
A cooperative of 64 firms or more gets three, or one, or none, [as its night has time](../measurements/quality-before-the-interior-point-solver.md#which-schedule-a-cooperative-gets). Sixteen pivots follow them.

## Cells

The later solves keep such a failure local. The solver divides the firms into secret groups, called *cells*, by [clustering](cells-as-they-were.md) them along the flow of the first descent. Something long and thin, such as a line of towns or a structure
built by *colluders* (firms that confirm invented debts to each other to spoil the night), is cut into short pieces. A market in which everybody is close to everybody stays one cell. One division of all firms is a *cut*.

A solve in cells holds the flow on every account between two cells fixed, and solves all cells at the same time. Each cell has its own scale, so a few firms with giant debts get a cell in which they are not clipped.
A cell keeps its new flow only if it has balanced and its total has not fallen. Otherwise it keeps the old one, or adds the circles that splitting finds, and no other cell is affected.

That solve cannot improve circles that pass through several cells. So the next cut tries to keep inside its cells the accounts that the last one held fixed, and the next solve wins most of them back.
The clustering draws [public coins](../../docs/protocol.md#the-solvers-coins) that nobody knows until the books are closed, so colluders cannot tell where it will cut.

The market's cell, or *main cell*, is too valuable to lose. So the solve in it is [rewarded only for flow that the first descent showed to be well tied to the market](cells-as-they-were.md#the-main-cell), and may change each flow only by about as much as that descent did.
If it fails all the same, the next cut leaves out the firms at which it got stuck.

An account is *settled* once some solve has had it inside a cell that balanced, without clipping or a *toll* (a lower reward for flow through a doubtful firm) holding its flow back. The *night is settled* when every account that could carry flow is settled, and the total is within 1% of [an upper bound](../../docs/upper-bound.md) on the optimum.
So a settled night has lost less than 1%. One that is not settled may be just as good, since splitting and pivots settle nothing, and the bound can be loose. A `fixed` run without an auditor finds no bound, and is never called settled.

## Three modes

A charter chooses a mode for its nightly runs and one for its month-end runs. `rehearse`, `demo` and `simulate` take it as a flag.
The charter's `max_further_blocks` is the *cap* on extra work, in *blocks*, whose meaning depends on the mode.

| Mode | When it stops | What it reveals |
|---|---|---|
| `fixed`, the default | After a schedule that follows from the public shape | Nothing that depends on the books |
| `until-balanced` | As soon as the night is settled, or at the cap | The point at which it stopped |
| `until-optimal` | As soon as the result is proved the largest, or at the cap | The number of refinements, and in a very large cooperative also what `until-balanced` reveals |

**`fixed`** always does all that the diagram shows, although an ordinary night needs only the first solve. The rest is insurance, and over four fifths of the cost.
A cooperative of fewer than 64 firms gets the first solve and the pivots alone. `solver/src/schedule.rs` has the counts.

**`until-balanced`** opens one bit at fixed points: is the night settled? It asks after the sixth sweep of the first solve, after every fourth from then on, and after each solve.
An ordinary night stops at the first or second question, and goes straight to the pivots, without polishes. Any other night gets more sweeps than `fixed` would give it, then the splitting and the solves in cells of `fixed`, and then
up to `max_further_blocks` further solves, each with a fresh cut. The bound is sought before the first sweep, and again after each solve.

**`until-optimal`** first does all that `fixed` does, and so never clears less. Only a cooperative that is too large for three polishes begins as `until-balanced` does, with at most one further solve. Then it checks a certificate of optimality, which is a set of prices under which no account could gain, and opens whether that holds.
If not, it runs a *refinement*, which is a fixed amount of a slow but exact method (ε-relaxation), and checks again. After `max_further_blocks` refinements it publishes the best valid flow that it has, and says that this is not certified.
The certificate is about the solver's flow. So the publication says "certified" only if the final check has also passed the setoffs, and found that in every account they add up to that flow.
The default of 4 [gives up exactness](../guarantees/choosing-and-capping-a-mode.md) where there is a long chain, and perhaps in very large economies. `--max-blocks` sets the cap for `rehearse` and `demo`.

A charter may also name an **auditor**, who alone learns each run's total, an [upper bound](../../docs/upper-bound.md) on the optimum, and whether the run *fell back*, which means that the night was not settled.
That is how a cooperative on the fixed schedule can tell a good night from a bad one.

## What the solver is trusted with

The solver decides how much is cleared. It can neither make a result invalid nor reveal a secret, and the types enforce both.

- It computes through the type `Oblivious`, which runs gates and [a few operations on the graph](../../docs/graph.md) that are safe whatever their arguments are. Only the type `Opener` can open a value, and each use names a `Leak`, which is a row
  of the [threat model](../../docs/threat-model.md). The solver is never handed an `Opener`.
- Statements are written only from a value of the type `Checked`, which only the final check makes.

The two modes that stop early are the exception. The solver computes the bits that they open, so an audit of those modes must read it too. How many bits are opened is decided outside it, in `clearing/src/stages/solving.rs`.

Secrets pass from one step to the next only through the `SecretState`, which is exactly what a checkpoint seals. [The journal](../circuit/the-solvers-boundary.md) gives the reasons.

## How much it clears

[A page of its own](../measurements/quality-before-the-interior-point-solver.md) compares rehearsals with the optimum of an outside solver: ordinary, thin and attacked economies of 3 to 400,000 firms, in all three modes.

## Where a run falls short of the largest setoff

What a run misses stays open for the next night, which draws other coins.

1. **Only a result that `until-optimal` has certified is sure to be exact.** The descent stops short of the optimum, and the sweeps give up a little more. "Settled" means only that less than 1% was lost.
   The descent's unit shrinks on a schedule, so where a few debts hold most of the value, [their flows may not arrive in time](small-cooperatives.md).
2. **Where debt must travel far, by very many circles,** splitting finds most of them, and the pivots and polishes [may find too few of the rest](../bugs/ordinary-economies-fall-short.md).
   A long circle [can be missed altogether](../bugs/long-and-giant-circles.md) if several bands of larger debts, or a wide one, lead into it, and as many out, and neither side can be peeled off, since it is too long or reaches another such circle.
3. **Colluders can make the solves fail, at will.** The honest firms then keep what splitting saves, which was [mostly all](../measurements/quality-before-the-interior-point-solver.md#with-splitting-and-pivots). In a night without a polish, [one attack](../bugs/a-comb-beside-giants.md) has left them 35%. No share is guaranteed.
   A cooperative of up to 128 firms splits only in its polishes, and one of fewer than 64 has neither those nor cells.
4. **Giant debts that form neither pairs nor rings are clipped** at 2²⁰ times the typical size, and beyond that are left to the solves in cells, the pivots and the polishes, which [may miss many of the circles](../bugs/long-and-giant-circles.md) through a long band of them.
   Those solves see at most 2⁴⁴ cents of one account, which is 16 times the largest amount that an invoice may have. Pivots and polishes see all of it, unless the night has over 8 million accounts.
5. A book's list of debts, or of claims, is ignored if it is not sorted by partner, or if it names more partners than the book declares. Our client never makes such a list.
   Invoices that share a debtor, a creditor and a number are all excluded.
6. Once in about 20,000 years of full-size nights, a hash collision keeps one invoice out of one run.
