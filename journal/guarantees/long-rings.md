# Long rings

**The problem.** Every iterative method here moves information one arc a step, so a ring of 200 firms is beyond it. We used to cut long chains loose so that they could not spoil the night,
and their value was lost: twenty rings of a hundred on a market cleared 1.5% of the whole. Giant debts had a screen of their own, for rings of up to nine firms, and one stray giant
anywhere switched it off for everybody. Colluders could read that from their own setoffs.

**The design.** Before the attempts and again after them ([why](../former-solvers/failures-stay-local.md#why-an-attempt-starts-from-a-flow)), each firm offers its largest open payable and its largest open receivable. An arc that both its ends offer is a link, links form disjoint paths and cycles, and
pointer jumping finds the least debt on each cycle in a logarithmic number of rounds. It is exact, at the full width of an account, and it can only add. What a ring clears depends on its own firms' accounts alone.

| Option | Why not |
|---|---|
| More iterations | Linear in the ring's length at best |
| Follow each firm's largest payable, whatever its creditor thinks | That is a function and not a permutation. Jumping along it takes a sort each round. |
| Open the successors under random names, and walk them in the clear | The lengths of the cycles would show |
| Jump on a 20-bit floating-point amount | Half the gates (estimate), but a ring of equal invoices is left a few cents short |
| One jump for each route | A route's set-up takes the layers of fifteen exchanges. Four jumps a route halve the layers for a third more gates (estimate). |

**Two ports.** With one offer a firm, two rings through one firm block each other: the firm may offer the payable of one and the receivable of the other, and then neither closes.
So the first round has two ports a firm. The crossed pair is then one long cycle, which carries the lesser amount, and a second round with one port clears what is left of the greater.

**Cost.** Both rounds take about 1,750 ANDs an invoice and 1,600 layers on market at 400,000 firms. It grows with the firms, and hardly with the invoices.

**Results.** Twenty rings of a hundred on a market of 10,000 firms now clear 99.98% of the whole or more, on four seeds. Rings of 50 and 500 beside such a market lose 1e-6 at most, and thirty giant invoices nothing.
The worst that we saw has a ring of 500 *and* thirty giants beside a market of 4,000 firms. Rings and giants clear in full, but the market loses 1.2% of its own, which is 8e-4 of the whole. We suspect that the first attempt
disturbs the ring and then cannot balance it.

**What it misses.** Three rings through one firm, a ring whose firms have larger debts that cannot be cleared, and anything wider than a ring, such as a ladder. Those are left to the cells.

**Privacy.** Every route opens a shuffled permutation, so the successors must be a permutation for any input, also from a wrong solver. The solver therefore gives only priorities, and
[the trusted crate](../../docs/graph.md#cycles) builds the successors.
