# An interior-point method on a spanning tree

8 January 2027.

**The problem.** [The former solver](../former-solvers/README.md) took 8.2e12 gates and 444,000 layers at full size. It still cleared nothing of a ring between long bands, and colluders could take most of a night.

**What we chose, and why.** A fixed number of rough Newton steps, each on a secret spanning tree. The tree carries prices any distance, and the barrier gives each account its own scale.
As first built it took 2.25e12 gates and 134,700 layers, and cleared all five kinds of economy on which the former had failed.

| What lost | Why |
|---|---|
| [Trimming the former solver](../former-solvers/trimmed-solver/README.md) | 1.6e12 gates, but a real road network fell from 99.8% to 88%. |
| [A lean schedule](interior-point-model/README.md) of 0.98e12 gates | A market lost 5% in the model. |
| A short descent for small nights, tuned on honest economies | A band of colluders left honest firms 70%. |
| Answering each hard economy with more steps | The descent alone grew to 2.9e12 gates. [Fresh trees and new constants](a-descent-in-fewer-steps.md) took it from 48 steps to 32. |

**Today** it stands, and is most of a night's gates. Ordinary economies would need only about 21 steps, and the rest are for hard ones, such as [near ties](a-calmer-descent.md) and [colluders' nets](flows-that-wait-for-their-prices.md).
No share of the optimum is guaranteed. See [where it is weak](../../docs/descent.md#where-it-is-weak), and [the attacks](../checks/README.md#the-solver).

## The trials

- [One method in place of ten](the-interior-point-solver.md)
- [An interior-point solver on a spanning tree](interior-point-model/README.md)
- [Audit of the interior-point solver](interior-point-model/audit.md)
- [Mending a secret forest](interior-point-model/tour.md)
- [The interior-point descent as a circuit](the-descent.md)
- [The spanning tree as a circuit](the-spanning-tree.md)
- [A shorter descent that clears long bands](a-shorter-descent.md)
- [A narrower descent in short stages](a-narrower-descent.md)
- [A slower opening](a-slower-opening.md)
- [A longer descent, with wider prices](a-longer-descent.md)
- [Longer steps for prices, and a lower floor under the slacks](longer-steps-and-a-lower-floor.md)
- [Perturbed gains for debts of a few cents](perturbed-gains.md)
- [A descent in fewer steps](a-descent-in-fewer-steps.md)
- [A hesitant mend](a-hesitant-mend.md)
- [Shorter small nights](shorter-small-nights.md)
- [What an iteration costs](what-an-iteration-costs.md)
- [Flows that wait for their prices](flows-that-wait-for-their-prices.md)
- [A calmer descent](a-calmer-descent.md)
- [Rulers and wavy nets](rulers-and-wavy-nets.md)
- [A low start](a-low-start.md)
- [A start that follows the amounts](a-start-that-follows-the-amounts.md)
- [A search against the following start](a-search-against-the-following-start.md)

Code and data: [`calmer-model.patch`](calmer-model.patch), [`fewer-steps-model.patch`](fewer-steps-model.patch), [`half-a-number-a-stop.patch`](half-a-number-a-stop.patch), [`interior-point-model/`](interior-point-model/), [`ledger-of-gates.patch`](ledger-of-gates.patch), [`low-start-model.patch`](low-start-model.patch), [`rulers-model.patch`](rulers-model.patch).
