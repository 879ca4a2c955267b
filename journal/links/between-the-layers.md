# What a member does between its layers

**The problem.** A full-size night takes about 37 minutes, and the aim is 35. Its splitting moved 99 MB/s, where the descent moved 162. And a pilot had 62,800 layers, for an aim of 60,000.

**The question for five real machines.** What do members do while their links idle, and what would keeping freed pages gain and cost at full size? One machine cannot say: five such members need 40 cores and 55 GB.

**The answer.** There is no one cause. The small ones that we mended add up to an estimated minute of the night, which is less than the hosts' noise. **We timed no whole night, and do not expect 35 minutes.**
The pilot has 59,800 layers, and is no quicker. All results are the same, bit for bit.

Times are from five virtual machines of 8 cores on shared hosts, with timers around some forty functions of the thread that drives the circuit.
*The bench* is `solver_bench` on the first 18 steps of a full-size splitting, without checkpoints. *The short night* is a padded `market` of 400,000 firms on real servers, cut to two or three Newton steps and a few sweeps.

## Where the time goes

| Seconds, in one short night after all changes | Join | Splitting |
|---|--:|--:|
| Layers of gates | 84 | 200 |
| Passes, and the gates beside them | 59 | 49 |
| Checks before openings | 14 | 36 |
| Picking rows | 13 | 7 |
| Waiting for three large checkpoints | 12 | |
| Setting up routes, with the wait for their plans | 8 | 3 |
| Waiting for the slowest member after a step | 6 | 8 |
| In all | 218 | 326 |

Without the gaps between steps, that splitting took 310 s, at 116 MB/s. On other machines it had taken 359 and 372 s before, so the gain is not all ours. In the descent, 94% of the time is in layers and passes.

## Freed pages

Outside the descent, every step gave its freed gigabyte or two back to the kernel. That also breaks up huge pages, so the next step faulted much of it in by 4 KiB.

| In the bench | Seconds | Faults | Kernel's seconds | Peak, GiB |
|---|---|--:|--:|--:|
| Returned after each step | 47.6, 41.1, 47.1 | 2,400,000 | 37 | 7.6 |
| The same, in whole huge pages | 42.0 | 300,000 | 32 | 8.1 |
| Kept for 30 s | 38.7 | 220,000 | 18 | 8.2 |
| The same, in whole huge pages | 38.6 | 130,000 | 20 | 8.3 |
| Kept for good | 36.3 | 2,400 | 17 | 8.8 |

`MIMALLOC_MINIMAL_PURGE_SIZE` must be `2MiB`. The `2048` of [an earlier trial](../measurements/idle-links.md#keeping-freed-pages-for-the-whole-run) changes nothing: the 41.1 above had it.

Real servers gained less, and paid more. These rows cover different steps of the splitting, once each.

| In the short night | MB/s | Peak, GiB |
|---|--:|--:|
| Returned after each step | 111 | 11.3 |
| Kept for 30 s | 120 | 12.7, past the limit of 12 |
| **Kept while memory is within a sixteenth of what the descent needed** | 116 | 11.2 |

In the last row the lanes also free their idle logs before a shuffle of over 2²¹ rows. That is up to 1.4 GB by calculation, and we did not measure it alone. Workers, and a committee that takes over after the descent, return their pages as before.

## Work on one core, or before the links could start

| Change | What it gains by itself |
|---|---|
| A sort's pairs are listed on all cores, straight into their places | From 1.2 s to 0.2 to 0.6 s in the bench |
| A route's hops are derived on another thread, beside the gates before it | The wait was 0.5 s for each of the splitting's longest routes, and 0.25 s for each tour, and is gone. That is about 30 s a night, by calculation. |
| The same in the join, where few gates come before a shuffle | Setting up its routes fell from 14.5 s to 7.8, but the whole join only from 220 to 218. |
| A checkpoint's parts are copied on all cores | None shown. Fresh pages still make it 0.1 to 0.6 s for 90 MB. |

A planned route's hops come from the same keys and serial number as ever. A plan is used only under its own number, once, and only if the rows were guessed right. Otherwise it is dropped, and nothing has been sent along it.

**Not tried.** Sealing a checkpoint from the lanes' own pieces would save that copy. Batches of half the size would shorten each check before an opening, which takes 0.12 to 0.2 s, and leave a gigabyte for kept pages.

## The pilot's layers

Counted for a `market` of 2,000 firms, each change by itself. A vector is *short* up to 65,536 positions.

| Change | Layers saved | More gates | Kept |
|---|--:|--:|---|
| Short running sums in two digits; three; four | 939; 1,494; 1,543 | 0.6%; 1.0%; 1.5% | Three |
| Carries by a tree that follows the bits' times: in adders of under 8,192 positions; in all short ones | 536; 1,322 | 0.9%; 5.3% | All short ones |
| The same tree in short comparisons | 192 | 1.4% | Yes |
| The same in place of Sklansky's adder | 163 | 0.2% | Yes |
| Letting the old adder join several blocks at once | 0 | 0 | No |
| **All that were kept** | **2,977** | **7.8%** | |

One circuit replaces three. A hundred firms take 26,150 layers for 27,495, and 20,000 take 73,977 for 75,188. A full-size night loses about 250 layers.

**The gates cost what the layers saved.** By calculation the change gains 4% between servers 20 ms apart, which we did not measure.

| Seconds | Before | After |
|---|---|---|
| Twelve steps of the pilot's descent on the five machines, in turn | 7.1, 7.8, 9.6, 9.0, 7.3 | 7.9, 9.1, 8.6, 8.6, 9.7, 9.0, 7.1 |
| `demo`, both at once on the same 8 busy cores | 86, 157, 176 | 84, 159, 177 |

Its profile is flat: zeroing pages and switching threads lead, with 6 to 8% each. We did not try smaller batches again.

## The third cycle stays

It costs 35e9 gates and 3,000 layers. The first fresh draw of a full-size `plane --any-size` (2.4 million invoices, seed and coins 4101) did not balance without it, and did with it. So we drew no more.
