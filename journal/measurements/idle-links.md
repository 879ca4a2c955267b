# Why the links were idle

**The problem.** With servers 20 ms apart on 1 Gbit/s, a night took 42 minutes, though its bytes need 19.5. A member used two of its eight cores.
[One send queue](../links/one-send-queue.md) had been our answer, and we had concluded that the circuit seldom has two things to do at once.

**How we looked.** We noted the time of every message as it was queued, left and arrived, and of every layer, hop and wait, on five rented machines
that ran real steps for 400,000 firms (`solver_bench`). Then we drew them one above the other. Figures below are seconds for a step of seven iterations of PDHG,
and for a flood of about 45 passes. The machines shared their hosts: the same hop took 0.8 ms on one and 4 ms on the others, and a trial could be a tenth slower
ten minutes later. So compare only within a row.

| In the trace | Share of its step |
|---|---|
| In PDHG's widest layer every lane waited for its checker, with the links empty | A tenth |
| The ten hops of a one-column pass, one after the other | A fifth of a flood |
| One king took four matrices in and sent four out, while four links were idle | A fifth of a flood |
| After each exchange the non-receivers' parts came last, since they too had waited for it | One trip, and a third of a layer's bytes |
| Packets dropped from a full queue, and once a stall of 0.9 s | Up to a twentieth |
| Our own waking and computing between a message and the next | 1.1 ms a layer. We had suspected more. |

## Non-receivers need not wait for an exchange

A gate's result is `r + e·f`, where only a trio hears `e`. So the other two members never need a message for it, and what they send depends on no input. An exchange
ends in the same way, but its trio was the last on its path. So in nearly every lane some non-receiver was waiting for it.

Now the king tells each lane's rows to that lane's trio. It costs the same four messages, since any two trios have a member in common, who can be king.
That gives the circuit a second thing to do: a third of the gates' bytes leave while the table is still on its way. It also spreads the kings over three members and the answers over five, and
a lane starts as soon as its own rows are there. Lanes keep their trios for good, which needs their number to be a multiple of five.

Letting non-receivers lead by 32 layers and not 8 gained nothing. Nor did a path whose hand-overs are more even, or drawing the mask in the first round.

## Beneš networks after all

[We had rejected them](../exchanges/permuting-rows.md) for their set-up. But the solver's route is used thousands of times, mostly for one or two columns, where a gather
moves one bit for each index that it reads.

| One core, ns a row, for one of a hop's two stages | One column | Each further column | Set-up |
|---|---|---|---|
| Vector gather on bits | 0.55 | | 3 |
| Vector gather on bytes, without its transposes | 0.37 | none, up to eight | 3 |
| Scalar loads, without their transposes | 0.30 to 0.35 | none, up to eight | 3 |
| **Network of 31 stages** | **0.10** | 0.03 | 41 |

Left to the compiler the network took 0.3 to 0.5 ns, and the textbook's looping algorithm 70. Following each loop both ways at once, a block at a time, gave the 41.
A set-up now takes 4 s more of CPU for 6 million rows, about 0.4 s of waiting. A route and its inverse share their networks.

**At first the flood hardly gained.** A hop's median fell to 2 ms, but one in ten took over 8. Each stage woke seven sleeping cores, and waited for the one that the host ran last.
We found that by accident, with three threads in place of eight. A narrow batch is now permuted on its own thread, which took a flood from 14.9 s to 12.5, and used less CPU.

## The checker

A layer that selects among twelve shifted copies has 156 products a row, and fills three batches at once. A lane had one to spare. Now it makes up to three when it needs them,
and frees them at the next opening. Review pointed out that liars can force that, so the forecast counts it. **It gained less than the trace promised,** 2% and not 10: much of the wait had been
the first touch of fresh memory, which takes seconds for each gigabyte on these machines, and which a real night pays only once. The benchmark had been measuring its own warm-up.

A test then failed now and again. It held that an honest member who was lied to in one lane tosses no coin in any lane, which was true only because handing in a last batch waited
for the one before. Such a coin is harmless, but we put the wait back.

The extra batches also took a night's peak from 10.9 GiB to 12.6. The peak is the join's shuffle, which needs no gates. So before a long shuffle the lanes are checked, and free all their logs.

## A pacer, at the second try

[The first pacer](../links/one-send-queue.md#two-designs-both-built) gained 3% and was removed. It took the link's rate from acknowledgements, which come in bunches and which a liar can forge. This one takes the most that has
*arrived* in half a second, which cannot exceed the link's rate by much, and is about 100 lines. With non-receivers sending early there is also more to put in order.

Skipping the king was worth another look too. One trip costs 8 bits a gate and not 6, which is cheap only while no exchange shares the links. The program's order says when that is, so there the limit is doubled.

| Far, in turn | PDHG | A flood |
|---|---|---|
| Neither | 20.5, 19.7, 19.9 | 15.4, 16.1, 15.8 |
| The pacer | 19.5, 19.4, 19.9 | 15.7, 15.4, 15.6 |
| **Both** | 19.2, 19.1, 18.9 | 14.6, 14.7, 15.6 |

So the pacer is worth 2% here, and was worth 5% on other machines when it was told the rate. It is the first thing that we would give up.

## Checkpoints

Each of some thirty parts was sealed by an opening of its own, with its own trips, and the allocator gave its pages back just before. Now the parts are laid end to end, opened 128 MiB at a time,
and prepared while the gates are verified. Our first version still took 3.8 s for 138 MB in a real night, with the link busy for 1.4. Two cores spent the rest zeroing fresh pages, at 0.4 GB/s each.
So all cores now zero a long column, and the mask is added in place. We did not seal beside the next step. By our count that would save one more per cent, and it holds the whole state twice.

## All together

Both sides ran the circuit of `fdf7e1f`, in turn on the same machines, with their memory touched beforehand. Checkpoints are not in these figures.

| Seconds | Before | After | Gain |
|---|---|---|---|
| Far, PDHG | 22.4, 22.7, 23.1 | 20.0, 20.1, 20.1 | 12% |
| Far, a flood | 14.9, 14.4, 14.7 | 13.3, 13.4, 13.7 | 9% |
| Near, PDHG | 14.2, 12.4, 12.5 | 12.2, 11.7, 11.7 | 6% |
| Near, a flood | 8.8, 8.1, 8.1 | 7.3, 7.4, 7.1 | 10% |
| Far, setting up a route | 5.0 to 6.4 | 5.7 to 6.1 | A loss of 4% |
| Near, the same | 2.3 to 3.4 | 3.0 to 3.6 | A loss of 15% |

**We aimed at a fifth, and got about a tenth.** On five other machines, whose hosts woke cores more slowly, a flood gained 19% in one pair. The link is still idle for a third of PDHG and two thirds of a flood.
What remains is trips: on these hosts a message of 40 kB takes 13 to 16 ms in the median where the delay is 10, and a layer waits for the slowest of several.

## What did not help

| Guess | Result |
|---|---|
| Checkers at the lowest priority, or the links' threads with a short time slice | Within the noise, near and far |
| CUBIC | 21.4 against 21.8, and with a pacer 20.4 against 19.0 |
| A send buffer of 1.5 MB, to keep queues short | 23.5 against 20.3 |
| Ten lanes; chunks of a quarter the size; batches of four times the size | 24.6, 23.8 and 23.0, against 21.8 |
| More gates with slack in each layer | 22.7 against 21.0 |

Counted and not built: a hand-over in which the joiner takes a pad and a *stayer* takes the message. A pass would then be four trips and not five, and only one of its three shares would
depend on the data. But one member would receive five matrices.

## Keeping freed pages for the whole run

In a profile of the join's first steps, on a loaded machine, the kernel's zeroing of fresh pages was 28% of a member's processor time. The allocator returns freed pages after a second,
or after 30 s in the solver's loops. So we had it keep them for ten minutes once the join's shuffle is over, and return them only in whole huge pages (`MIMALLOC_MINIMAL_PURGE_SIZE=2048`).

The two builds took turns on an idle machine, with four cores for each server: `tools/far/night 160000 1000 20`, from the first committee to the eighth step of the first solve.

| | Seconds | Of those, up to the end of the join | A member's processor seconds | Peak memory, GiB |
|---|---|---|---|---|
| As it is | 240.0, 238.0, 241.6 | 131.5, 128.8, 134.2 | 135, 131, 134 | 6.5, 6.6, 6.5 |
| Pages kept | 230.2, 232.2, 228.3 | 125.4, 124.0, 123.8 | 120, 123, 124 | 8.4, 8.4, 8.3 |

**It gains 4% of the time for 28% more memory, so we did not take it.** At full size we have nothing to spare under 12 GiB. Most of the rise came at once, at the checkpoint after the shuffle,
whose freed buffers the sort apparently does not reuse. Returning pages once at that point might keep the gain without most of the cost, and we did not try it.

We had supposed that the join's shuffle is the peak. At this size it took 6.0 GiB, and a step of PDHG took 6.5. The checkpoints were under 9 s of the 240, so intervals twice as long could save under 2%,
and would lose more at each failure. We left them alone.
