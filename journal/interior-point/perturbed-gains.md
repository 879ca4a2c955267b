# Perturbed gains for debts of a few cents

10 January 2027.

**The problem.** Economies whose debts are all a few cents lost up to 4e-4. Equal debts have many optima, and the descent ends between them, on fractions of cents that do not round to a balance.
[A model had shown](a-narrower-descent.md#a-lattice-of-cents) that a random change of each account's gain, within ±2⁻⁶, mends that.

**What we built** changes the gain by *debtor*. A firm's debts are each worth 1 + δ, where δ is a public coin of 8 bits within ±2⁻⁶. Only a firm through none of whose payables 256 cents can circulate gets one, by the bound that the starting point uses.
That choice is a secret bit. Nothing new is opened, and the gates still follow from the shapes alone. The tiny accounts' own floor under the slack is gone.

## The options

A change by account makes the optimum unique, but is a third term in each gain. By calculation its carries cost 37 gates an account in every iteration, which is 6% of the descent.
A change by debtor goes into the constant 1 that each firm subtracts anyway. It leaves ties between flows that pass equally much through every firm. We feared that those would matter, and they hardly do.

These are the model's runs that end balanced before any sweep, of six cubes of single cents. We chose on them.

| Change | Tiny accounts' own floor | Push towards whole cents | 13,824 firms | 64,000 firms | Worst imbalance there |
|---|---|---|--:|--:|--:|
| None | Yes | Yes | 2 | 0 | 78 |
| By debtor | Yes | Yes | 6 | 0 | 60 |
| By debtor, ±2⁻⁵ | Yes | Yes | 6 | 0 | 50 |
| **By debtor** | **No** | **Yes** | | **4** | **8** |
| By debtor | No | No | | 4 | 6 |
| By account | No | No | 6 | 6 | 0 |

Our first build kept the own floor, which the small cube does not punish. The push stays, since larger equal debts get no perturbation and still need it.
The change by account is better still, and is the next thing to try if larger lattices fall short. In the model it is `gain + δ[account]` where the capacity is under 256.

## Rehearsals

Fresh seeds, against OR-Tools. Each figure is the worst loss. The first row is of this change alone, and the others include [the cap](../guarantees/a-cap-on-accounts.md).

| Economy | Firms | Runs | Before | After |
|---|--:|--:|--:|--:|
| A cube of single cents | 13,824 | 8 | 3.8e-4 | 0 |
| The same | 46,656 | 2 | 3.2e-4 | 0 |
| A cube of 3 cents; of 300 | 13,824 | 2 each | 9.4e-5; 0 | 0; 0 |
| A market, a plane and a random graph, with 1 to 5 cents an invoice | 5,000 | 2 each | 3.5e-4 | 0 |
| A circle of such invoices | 5,000 | 2 | 0 | 0 |
| The 34 ordinary, thin and awkward kinds of `tools/quality.py` | 2,000 | 1 each | 0 | 1.1e-15, in one |
| The same | 16; 100 | 2 each | 0 | 0 |

**Cost.** Counted on the cube, which has only three accounts a firm: 0.32% more gates, and no more layers.

**What it gives up.** The changes add up along a circle. So a circle of thousands of tiny debts, which gains only one of them, may go the wrong way. That loses under 256 cents, and the own floor lost a third of a debt there too.
