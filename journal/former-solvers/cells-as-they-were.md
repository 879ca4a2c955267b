# Finding the cells

This described the clustering of `f74d5809`, which [the interior-point solver](../interior-point/the-interior-point-solver.md) replaced.

A [solve in cells](the-former-solver.md#cells) needs a partition of the firms (a *cut*) in which every cell can be solved by a short schedule, and which leaves little debt between cells. `crates/solver/src/clustering` computes one obliviously.
It opens nothing but what [sorting the firms by cell](../../docs/graph.md) opens, and any partition gives a valid result. Only the value that is cleared depends on it.

A set of firms is hard to solve if imbalance must cross many accounts to get out of it. To measure that, each account gets a *weight*, which grows with its size. The *volume* of a set of firms is the weight of all their accounts, and its *border* is the weight of those that leave it.
Volume over border, the inverse of conductance, is the number of steps for which a random walk stays inside. Colluders can raise their volume at will, but their border with honest firms needs honest confirmations.

There are two aims. Whatever is long and thin should end up in short pieces. A *market*, in which everybody is close to everybody (an expander), should stay one cell however large it is,
and colluders' structures should stay out of it. That cell is the *main cell*.

## The steps

| Step | What it does |
|---|---|
| Weigh | An account weighs its flow in the first descent, or a quarter of its capacity if that is more. It weighs 8 times as much if the last partition cut it. |
| Merge | Up to 8 levels of Borůvka's algorithm. Every firm starts as a cell. In each level, a cell draws one of the accounts that leave it, with a bias to heavy ones, and joins the cell at its other end, the *target*. A cell is *finished*, and moves no more, once its volume is about 12 times its border. |
| Walk | 16 to 20 steps of two random walks find the main cell, and its tolls. They wait until the solve before has ended. |
| Mend | Outside the main cell, a firm draws a neighbouring cell, and moves there if it trades more with that than with its own (label propagation). |

`ClusterSchedule` has the counts. Small cooperatives have fewer levels.

**Merging** cuts a line, a plane or a colluders' structure into pieces of some dozens to a few thousand firms. Four rules let a cell decline to move. Each answers [a failure that we saw](clustering.md).

- It ignores its accounts with cells whose firms have, on average, over 6 times the volume of its own firms.
- A cell A waits if its target B is tied to B's own target 16 times as heavily as A is tied to B.
- It joins a finished cell only if a third of its border leads there.
- Once its volume is a few times its border, it joins a much larger cell only if 60% of its border leads there. So no cell swallows a chain piece by piece, since each piece has half of its border on either side.

## The main cell

The walks do not rely on those rules having worked. They use a weight of their own, which is also the one meant from here on: how far the first descent moved an account's flow. Few flows fall, so that is nearly a circulation: a debt that could never be set off weighs nothing, and no firm can pass on much more than it takes in.

Every firm has two numbers, its *heats*. They start high in the *sources*, which are the firms of ordinary size in six random *pieces* of the largest cell (cells of an early level of merging), and at zero elsewhere.
In each step one heat moves towards the weighted mean over the firm's debtors, and the other towards that over its creditors. In a market both are soon the same everywhere, to within a few per cent.
A firm is *warm* in a walk if it lags behind the median by no more than the median deviation and a factor of 1.4.

| A firm that is warm in | has | So it is |
|---|---|---|
| Both walks | Wide and short ways from the market, and back to it | In the main cell, whatever cell it had |
| One | One of the two | In the main cell, but flow through it pays a *toll* |
| Neither | | Left in the cell that merging gave it |

PDHG normally earns 1 for each cent of flow. On the payables of a firm with a **toll** it earns between 0 and −2. PDHG still sends flow through the firm where a circle of others gains by it. But it leaves a long structure of such firms empty, and an empty structure is balanced.
We do not cut these firms off, because a firm that is warm in both walks may be so only through them. That is how [the attack `stranded-comb`](tolls.md) beat an earlier design.

**The walks vouch only for the flow that they followed.** Debts that the first descent left alone could still swing far more than their firms' ties can make up for.
So in the main cell each flow has a *reach*: it may change by a few times its own weight, and rise by a few times the mean weight of an account at the lighter of its two firms. All of a firm's accounts together then get only a few times its volume.

Three cases depart from this.

- **Light firms**, whose accounts weigh very little in all, hold no heat, so they are left out, and nobody is warm through them. Likewise the very smallest accounts, or *dust*, weigh nothing and keep their flow. A short PDHG is too coarse for both, and they have next to nothing to lose.
- **If a walk has not *mixed*,** which means that its median deviation is over a factor of 1.4, a warm firm may lag by a factor of 5.7, but the walk brings in no firm from outside the largest cell. That is so in an economy of towns, whose ties are as thin as those of colluders.
  If the median heat is too faint to measure, the main cell is the largest cell.
- **A later cut learns from the solve before it.** If that solve's main cell failed, the firms at which its late sweeps were *stuck* hold no heat either, which cools whatever structure they lie in. That does not depend on what made the structure hard.
  If it balanced, there is little left to lose, and the cut is *bold*: one undirected walk along the capacities replaces the two. Colluders can fool that, but it wins back the honest firms that the first cut left out.

## What is proved

These hold for a walk that has mixed, and for exact weights *w* that are a circulation. The circuit rounds them down to powers of two, and a firm ignores accounts under 2⁻⁸ of its heaviest.
We state them for the walk over debtors. For the other, reverse every arc.

Let *d(v)* be the firm's inflow, rounded up to a power of two. A step sets the heat *h(v)* to *h(v)* + Σ *w(u,v)* (*h(u)* − *h(v)*) / *d(v)*.

1. **What is warm is well fed.** Let *S* be any set of firms without a source, and *B* the flow into it. After *T* steps, the firms of *S* with a heat of at least *θ* have a total inflow of at most *T B H / θ*. Here *H* is the highest heat that a debtor of *S* outside it ever has.

   *Proof.* In Σ *d(v) h(v)* over *S*, a step adds Σ *w(u,v) h(u)* over the accounts into firms of *S*, and takes away Σ *w(v,x) h(v)* over the accounts out of them, since each firm's inflow is its outflow. Those inside *S* cancel. So the sum starts at zero and grows by at most *B H* a step. ∎

2. **It is fed from inside the main cell.** Apply the same count to (*h* − *θ*)⁺, which is zero for a firm that is not warm. As that function is convex, a step raises it by no more than the same mean of its values. So the firms of *S* with a heat of at least 2*θ* have
   a total inflow of at most *T B′ H / θ*, where *B′* counts only the flow from firms that were warm at some step.

Away from the sources *H* is about the median heat. So in a market, whatever colluders build, the flow that PDHG is rewarded for in it is at most about 1.4 *T* times the flow that really enters it from the market, and as many times the flow that returns. That is 23 to 28 times, and more where the median deviation is wide.
The reach then keeps the solve near that flow.

## What is not proved

- **A cell may not balance in time.** A bound on volume is no bound on the solver's work. [A dense band meets it, and still takes more sweeps than there are](tolls.md#what-still-fails). That is [an open attack](../checks/more-attacks.md).
- **The second statement has gaps.** It says nothing of a firm that is barely warm, and a firm that was warm at some step may not be so at the last.
- **Colluders whose flow outweighs the market's** make the walks faint or unmixed, and then little holds. That takes a small economy in which little can be cleared.
- **A source may be dishonest,** if colluders are in the largest cell. It has at most 16 times the weight of the median firm on any account, which limits what it can warm.
- **The largest cell may not be the market.** Colluders who outnumber the market's largest cell can take its place, and the market then stays in several cells.
- **Nothing is proved about the other cells.** A second market, or an economy of towns, is guarded by the rules of merging and little else.
