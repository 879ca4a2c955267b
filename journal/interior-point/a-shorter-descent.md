# A shorter descent that clears long bands

**The problem.** [The first descent](the-descent.md) had 32 steps of 11 iterations, which was two thirds of a night. It still lost on long bands of giants and on debts of a few cents, and it cut accounts at 2⁵³ cents.

**Scores.** All tables are from a plaintext model, unless they say otherwise. *q* is the mean of log₁₀ of the error over a tolerance, with a floor at −1.52. A gain in *q* is how far it fell.
Most rows had 8 to 20 hard economies with 2 to 8 coins, on a schedule of about 22 steps of 9. The noise is 0.1 to 0.15. A tenth more gates, spent on steps or iterations, gains about 0.15.

## Long bands were lost by the tree

We had blamed the flows' overshoot. But six rounds in each mend, in place of three, took the bad runs from 15 of 60 to none. So the tree was at fault, in three ways.

1. **Seniority.** In a mend's last round a piece may join only a more senior one. Seniority was the place on the old walk. A new model cleared all seven tubes of 18,000 colluders on which the circuit failed,
   and the only difference was the order in which it happened to list the firms. We think that what counts is that small pieces get the widest choice.

   | Seniority | Bad runs of 14 |
   |---|---|
   | Depth in the old forest | 14 |
   | Place on the old walk | 7 |
   | **Size of the old subtree** | 0 |

   The size of the piece itself does not keep the tree spanning, and lost 2.2.
2. **The start.** All giants started alike, so the first tree was random, and had to be rebuilt in every step while they grew.
3. **Too many pieces.** One heavy account outside the tree has hundreds of links cut, and three rounds cannot join those well.

| Change, each by itself | Gain in *q* | Kept |
|---|---|---|
| The first tree follows the capacities | 0.33 | Yes |
| A giant starts with a quarter of its further bits; with half | 0.25; 0.37 | Half |
| No mend in the first two steps; four | 0.16; 0.13, and cheaper | Two. With four, and slacks that fell more slowly, a chain of 20,000 with ties left honest firms 83% in one rehearsal of two. |
| Every second mend cuts only for a rival 4 bits heavier still | 0.35 | Yes, but not late, where it costs planes |
| Cutting only some weak links: at random; by their neighbours; by subtree size | −0.07 to −0.4; 0; 0 to −0.3 | No |
| Cutting only the lightest link on each rival's path | −0.55 | No |
| Mending by weights that lean towards the capacities; that are extrapolated; that are lower for clamped accounts | 0; −0.1; −0.2 | No |

## The iteration

| Change, each by itself | Gain in *q* | Kept |
|---|---|---|
| A subtree that keeps its link corrects the probe by what its divisor had become | 0.2 to 0.3 | Yes |
| Steps are compared by bit length, and halved only if strictly longer | 0, and then 0.4 | Yes |
| One momentum for a firm's own step and those from above | 0 to 0.25 | Yes. It is simpler. |
| Scales from whole bits and the narrower firm; pulls that are powers of two | 0 | Yes. They are cheaper. |
| The mend goes by the step's own weights, and none are predicted | −0.05 at equal gates | Yes. The mend then ends in time for the probe to run beside the first imbalances, which saves a tenth of the layers. |
| An exact probe; two or four sums down the tree | 0.07; 0.1 to 0.2 | No |
| Corrections on blocks of the walk, as in aggregation multigrid | −0.7 to 0.1 | No |
| Nesterov's form; momentum that is kept from step to step | −0.2; −3 | No |
| Divisors in half bits; step lengths by iteration; longer steps | 0 | No |
| A window that ends at the capacity, or near the firm's largest room | −0.25 | No |
| A mend in every second step, with more steps | 0 | No |

Sums in two or more limbs would not save many layers. Each limb needs about 20 bits of headroom for the sum over a subtree, and the last must still be carried through. We calculated 4 to 15 of 185 layers, for 4% more gates, and did not build it.
The new comparison of steps took an iteration from 193 layers to 183, where we had guessed 168.

## Debts of a few cents

Snapping every room under 4 cents was a part of the fault: it tripled a lattice's imbalance. The rest is that the barrier leads to the middle of many optima. We did not perturb the costs, since the slack's floor would hide small perturbations and large ones change the optimum.
In its place, each step moves the rooms towards whole cents before it balances them.

| Each on top of the one before | Gain in *q*, on seven such economies |
|---|---|
| No such snap | 0.44 |
| A room loses three eighths of its distance from a whole cent | 0.7 |
| All of it, or twice | 0.5 to 0.7 |
| A fixed push of an eighth of a cent, so that small fractions lose most | 0.4 |
| A fifth fraction bit; a sixth (on four lattices) | 0.9; 0 |

## Accounts beyond 2⁵³ cents

Flows are now as wide as the largest book needs, which is up to 68 bits. Weights have only six, so their fraction shrinks as that book grows. In a night with a book of over a million slots the lightest weight is then too heavy for debts of a few cents.

## The search

At its first rate the search walked at random: after 70 rounds one step grew rooms by 8 bits, the last three had no mend, and full-size planes ended ten times further from balance. We then halved the rate, and took the mean of its rounds.
Economies of 40,000 firms still hide one failure. On planes of 400,000, one late step in three ended with thirty times the imbalance, when the probe was too low for a large subtree. So the last steps are gentler than the search would have them, and trust what they have learned more.

## The schedule

The aim was 1.05e12 gates at full size, which is 24 steps. The model's score was content with that, but it forgave imbalances that the sweeps cannot remove. These are rehearsals of the circuit, with constants that differed a little.

| Steps | Outcome |
|---|---|
| 24 | Tubes of 18,000 colluders and supply chains of 12,000 firms passed in 8 draws of 8. But a dense band left honest firms 96%, the attack `gated` 89%, and a full-size `regions` lost 9.6e-6. |
| 26 | The dense band passed, and the tubes left 99.97% or more. `gated` won one draw of 8. |
| 28 | `gated` won none of 24. A full-size plane of any amounts lost 7.3e-6. |

So every night of over 512 firms has 28 steps. That is a calculated 1.23e12 gates and 63,000 layers at full size, and a counted 50,900 layers at 2,000 firms.

**What to try next.** Late in a large night the subtrees' divisors end about 3 bits above the probe's, and we think that the rounding of trials causes those halvings. In the model a full-size `regions` still ends with an imbalance of anything from 1e-6 to 3e-5.
The search should have `gated` and the dense bands among its economies, and count their imbalance far more.

## A tangle of giants

Eight fresh draws of every shape found one that fails: 2,000 firms that each owe three others 10 to 80 of the largest invoices cleared 46 to 56%, and 300 such firms as little as 89%. `e52517d6` cleared 60% and 100%.
We first blamed the low start, from which a flow only doubles in a step. But with debts a sixteenth as large the night was exact, and such a cliff is an overflow.
A subtree's imbalance had three bits more than one book's, and that of *n* like firms is about √*n* times one firm's. It now has nine more, still up to 2⁵⁶ cents. So nothing changes in a night whose largest book has 8,192 slots a side, and there many such books can still wrap it.

That costs 400 to 700 layers a night. Tangles of 300 firms now lose under 1e-5 in eight draws, but **those of 2,000 still clear only 93 to 99%.** Five further bits gave 96%, so what is left has another cause.
We suspect a subtree's stiffness, whose logarithm stops at 63, and [that was it](a-narrower-descent.md#a-tangle-of-giants).
