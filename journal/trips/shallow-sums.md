# Shallow sums for short vectors

A pilot of 2,000 firms at 30 ms and 100 Mbit/s waits 15 ms for each one-way trip, so a trip is worth 190 kB a member. With paired layers, passes of three trips and the shorter descent, its solve still counted 35,035 trips.
An iteration took 79 of them: 18 in its six passes, and most of the rest in sums of 30 to 55 bits that rippled along the tree.

We judged each change by **J = trips + MB / 0.19**, which is the night's time on those links in trips. All counts are from `cargo run -p gridlock-clearing --example costs -- 2000`, with a descent of 28 steps and 229 iterations.
They cover the solve, without the join and the checks' bytes. No result changes by a bit.

## What each change gains

Each middle row switches off one change, and keeps the others.

| | Trips | MB a member | Gates, 10⁹ | J |
|---|--:|--:|--:|--:|
| **All** | **29,394** | 2,686 | 9.08 | **43,530** |
| Without masked running sums | 34,464 | 2,466 | 8.45 | 47,442 |
| Without saved carries in each firm's total | 32,689 | 2,562 | 8.66 | 46,173 |
| A mend's stage beside two tasks, and not its share of all | 30,462 | 2,690 | 9.08 | 44,619 |
| Accounts added in fours, and not in pairs | 30,069 | 2,665 | 8.98 | 44,095 |
| Three layers for each level of a tournament on the walk, and not two | 29,679 | 2,684 | 9.08 | 43,805 |
| A trial compared with its bound after its adder, and not beside it. **This is what we kept.** | 29,556 | 2,699 | 9.09 | 43,761 |
| None of them | 36,518 | 2,392 | 8.19 | 49,107 |

The last row is worse than the 35,035 that we began with. It lacks the two limbs and three digits that rippled side by side, which the masked sums replaced.
The first two changes need each other: a total that ripples gives its bits one a layer, and then a running sum can ripple along for nothing.

- **Saved carries** (`addends.rs`, `thinning.rs`). The XORs of a chain of full adders are free, so one layer halves the terms. They cost the gates of ripple adders.
- **Masked running sums** (`running.rs`; [the argument](../../docs/protocol.md)). One shallow adder and a told gate replace the ripple. The masks travel back to the firms long before the public sums, and both join the next adder.
- **Cheaper prefix adders** (`lookahead.rs`). A carry with time to spare follows from a lower one, and any other is one sum of products. Together with the saved carries of `Segments::sum`, that took 5% off the gates and bytes of a solve with the old descent, for 1% more trips.
- **Mends.** A round takes about 87 trips and an iteration 58, so a third of each round was exposed, while the last tasks before the survey had nothing beside them.

## An iteration's critical path

These are layers before pairing, traced through the recorded gates. Two make a trip, and a pass takes three trips. The comparison of a trial after its adder adds a trip to the first row.

| Half | Path | Trips |
|---|---|--:|
| Try | pass, masked opening 7, pass, prices 6, pass, gains 4, shift 2, trial 4, clamp 2 | 23 |
| Answer | pass, pair 7, firm's total 9, excess 2, pass, masked opening 9, pass, subtree's sum 7, shift and overflow 8, choice of the step 4 | 35 |
| A mend's round, before the tournament was shortened | 10 passes, comparison 4, tournament of accounts 26, tournament on the walk 55, guard 14, places 16 | 87 |

Weighing takes 47 trips, the survey 35 and the probe 53. A third of the first two is each firm's maximum, at two layers for each of nine levels. Two of an answer's trips are layers so wide that they go through kings.

## Where they lose

| Case | Measured | So |
|---|---|---|
| 400,000 firms, saved carries | 1,359e9 gates in the descent for 1,344e9, and 125,981 trips for 125,805 | Vectors of over 2¹⁶ rows ripple. |
| Masked sums of a long vector | About eight gates a bit for one or two, and twice the bits in a pass. Calculated to break even near 24,000 rows on the pilot's links. | Only up to 2¹⁴ rows, which is 8,192 firms |
| Members in one room | Five members in one process took 25.8 s of processor for 14 steps of the pilot's descent, 24.4 without masks, and 20.8 without saved carries too. The layers were 3,812 for 4,277. These are means of two runs side by side, on a busy machine. | **They still take both.** See below. |
| 400,000 firms, a trial compared beside its adder | With it the descent had 1,351e9 gates for 1,344e9, and no trip fewer. | We took it out at all sizes, since it gains the pilot only half a per cent. |
| Deferred work | The settlement took 3,418 trips with masks in its deferred sums, and 3,134 without. | Deferred sums ripple. |

We had expected the masks to cost the processor time. It was the saved carries, probably because each bit of each level takes twenty instructions where a ripple takes about nine, and short columns cost by the instruction.

[A patch](near-members-ripple.patch) lets a committee that has agreed that it is near take the ripples. Its test shows that both forms leave the same bits after every step of the descent and the settlement. It is not merged, for two reasons.
A night's counted cost would depend on its committees, and the runner's tests demand a rehearsal's to the gate. And one of their small nights took 16,393 layers with it for 11,348, so it needs a least size, which we have not measured on real sockets.

A mask is early only in the program that tells it. In the recorded graph each bit's mask follows the bit before, so a masked sum looks hundreds of layers deep. In our first version that made deferred gates seem far from due, and hardly any mend
was hidden any more: 32,910 trips for 30,386.

## What did not pay

| Idea | Outcome |
|---|---|
| Adders that take one to three more layers to save gates, by their size | J of 45,885 to 46,300 in six settings, and 45,834 with none |
| Widening each account by itself, and not in pairs | J lower by 116, for 6% more gates in a descent of 20 steps |
| One-hot decoders in two halves | 72 trips fewer and 14 MB more, so the same J |
| Shallow thermometers for the probe and the last move | 39 trips fewer, and J lower by 18 |
| Two layers fewer in the choice of a step | No trip fewer |
| The trials on both sides, to spare the pass between them | Calculated: 5 million gates an iteration, or ten trips' worth, to save three |
| Adding the masks before the pass to the walk | A batch would hold bits that depend on the masks of its own columns, which the first rule of masks forbids. |
| Maxima in unary at the upper levels | Calculated: decoding takes the layers that it saves. |

## The trials that this rests on

A prototype on the earlier descent, of 48 steps, counted these for a whole night of 2,000 firms. Each row adds one change to "tuned".

| | Trips | An iteration's | Gates, 10⁹ | GB a member |
|---|--:|--:|--:|--:|
| Tuned | 118,889 | 168 | 17.9 | 3.4 |
| Masked sums | 101,012 | 134 | 19.9 | 4.2 |
| Carry-save totals | 120,720 | 173 | 18.0 | 3.5 |
| Shallower comparisons | 116,293 | 165 | 18.1 | 3.5 |
| All, with paired layers and passes of four trips | 57,158 | 65 | 20.8 | 6.7 |

At 400,000 firms its masked sums took 218,474 trips for 205,547, and 12% more gates. Its carry-save totals took 185,658, a gain that we did not find again on the new descent with paired layers.

## What is left

The iterations are 13,000 of the 29,600 trips, the splitting 4,900, and the settlement 3,100. A mend of three rounds still shows about 55 trips beside four iterations. Bytes are a third of J, and a told gate sends 20 bits where a plain one sends 8.
