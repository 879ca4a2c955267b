# A step for each account, and a scale that waits

**The problem.** The descent was 260 iterations and a third of a night's gates. To afford [attempts in cells](failures-stay-local.md), it had to become much shorter. Its steps followed each account's
window and fell by a fixed factor in each epoch. The schedule had to be slow enough for the few flows that still had far to go, while most had long been standing still.

## Options

Measured in a bit-exact model, and the chosen one as a circuit, at 400,000 firms. A loss is the share of the optimum that is not cleared.

| Option | Outcome |
|---|---|
| The old descent (last at `e4bad63`) | 260 iterations of 83 ANDs an invoice; losses of 8e-8 to 3e-6 on the four ordinary economies |
| The same, cut to 100 iterations | 2e-4 on nightly |
| **Each account doubles its step while it stays free and keeps its direction, and else halves it** | 147 iterations of 104 ANDs; 2e-7 to 3e-6 |
| The same in 105 iterations | 1e-6 to 3e-5 |
| Entropic steps; steps that follow the residual capacity | 3e-3; 2e-2 |
| Steps from the mean gain; classes a factor of 4 apart | They keep swings alive; six times the loss |
| Steps from the firm's imbalance, or from the size of the gain alone | 3 to over 10 times worse on deep economies and on the Sarafu network |
| Pulling prices to whole numbers | No gain |
| Starting from last night's prices (35 nights in a row) | 9e-7 against 1e-6 cold, and nothing on regions. It would also carry a secret from night to night. |
| A working set of 15 to 43% of the accounts in the last four epochs | An estimated 4,000 ANDs fewer. It needs the firms sorted into a public profile of lengths, and was not built. |

The steps change every third iteration, since both ends of an account must be told. The constants came from an evolution strategy on ordinary economies, and are noisy: the loop runs near its limit of stability.

## What the search had not seen

It was tuned on large graphs only. The first test with six firms that owed each other giant sums cleared 6% of what the *other* firms of a 300-firm economy could have.

We suspected an overflow, and then steps that were too long. Neither was it: an eighth of the window in place of a half failed too. A trace of the six firms alone showed prices and flows swinging at full amplitude
through the first two epochs. The search had set PDHG's extrapolation to 1/32, which is nearly no damping. On a large graph that does no harm, because each firm averages over many accounts that swing out of step.
Clipping makes it worse, since it gives all giants one size, and so makes the problem degenerate. Round sums in a small cooperative can do the same.

The swing alone would be harmless, as later epochs do damp. But each epoch's window is a fraction of the last one's. Once the imbalance is wider than all remaining windows together, no iteration can remove it,
and the prices run to the ends of their range.

On 40 random graphs of 3 to 11 firms with equal capacities of 33 bits, in a model:

| | Bits of the largest imbalance at the end: median, worst |
|---|---|
| As tuned | 30, 33 |
| The table for cells, whose extrapolation is 4/32 | 24, 28 |
| **The scale waits while the largest imbalance is over half of the next window** | 7, 20 |
| The same at an eighth | 0, 25 |

Waiting at an eighth looked best there, and was worse on real inputs: a market of 10,000 firms lost 3e-6 in place of 6e-10, and a sparse economy of many scales no longer balanced. At a half the market is unchanged,
the sparse economy loses 2e-3 where it lost 2e-2, and the six giants cost the others nothing. It takes one OR over the cell in each epoch, which is some 40 layers.

**The price.** Colluders can keep an imbalance alive on purpose, and so hold their whole cell's scale up. So it waits for at most `most_delay_bits`, and an attempt that ends at a coarse unit does not count as having settled anything.

**Small shapes want longer epochs, not shorter.** Of 77 sparse random graphs of 64 to 512 firms with amounts of up to 36 bits, 19 lost over 1e-4 on the standard table, and four lost over half. Without clipping 14 did,
and with epochs twice as long none. Gates are cheap there, so they get the long table.
