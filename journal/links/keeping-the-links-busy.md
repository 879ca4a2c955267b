# Keeping links and cores busy together

**The problem.** A full-size night took 2,400 s, three times what its bytes need. A member used 2.9 of its 8 cores, and a third of its link. [Two guesses](../measurements/the-floor-of-a-night.md) had failed.

**The question for five real machines.** What lies on the critical path of a step, and what does the bare network give to bursts? One machine cannot say: five members at full size need 40 cores, and loopback has neither windows nor queues.

**The answer.** The links carry 150 to 270 MB/s when all five use them, and not 375. The slowest host sets the pace. Three changes took 14% off an iteration, but only 4% off the descent that replaced it the same day.
That moves 148 MB/s, so it takes 1.5 to 1.8 times what its bytes took bare TCP on the same machines. We timed no whole night.

All figures are from virtual machines of 8 cores on shared hosts, whose traffic goes through tunnels on the same cores. *Near* is their own network, and *far* adds 9 ms each way and a cap of 1 Gbit/s.

## The bare network

In each round, every machine sent so many bytes to each of the other four, and waited for theirs.

| Median ms for a round | 64 B | 128 KiB | 512 KiB | 2 MiB | MB/s a machine, in rounds of 32 MiB |
|---|--:|--:|--:|--:|--:|
| BBR, one connection a pair | 2.5 | 4.4 | 11.4 | 33 | 248 |
| Two | 2.6 | 4.2 | 11.7 | 36 | 246 |
| Four | 2.9 | 4.7 | 10.8 | 39 | 247 |
| CUBIC, one | 2.6 | 4.8 | 11.1 | 40 | 248 |
| Four | 2.8 | 4.2 | 9.6 | 34 | 239 |

So a round takes 2.5 ms plus its bytes at 245 MB/s, whatever TCP does. At other times the last column was 145 to 272, and segments of a quarter the size did not lower it.
We had taken 375 from the servers' probe, which lasts half a second.

**A starved host decides everything.** Often some machine lost 40 to 60% of its time to its host. One and the same iteration took 3.3 s, and minutes later 9 or 10.
Messages between the healthy members then took 2 to 5 ms, and those to the starved one 15 to 20. We exchanged two such machines, and left out the trials in which we saw that, except where we say so.

## The trace

[A patch](keeping-the-links-busy/trace.patch) notes when each message is queued, leaves and arrives, and when each thread waits for another. Its `path.py` walks back from a step's end through all five members.
It also lets `solver_bench` repeat one step with other switches, so that rivals take turns every few seconds. `model.py` plays a program on ideal links, and `net.c` made the table above.

| An iteration of 420 MB, on its critical path | Near, ms |
|---|--:|
| About 260 messages in flight | 2,097 |
| Waiting in our own queues | 378 |
| Computing, half of it in hops | 929 |
| Waking threads | 193 |

Far, 114 of the path's 198 messages belonged to passes. **Lanes stopped for nearly every batch,** and so held back the next: 23 passes lay on the path one after the other. Afterwards none did, in one trace.

Two committees at once on the same machines moved only 1.3 times what one did. That bounds what any overlap can gain there.

## What we kept

- **Narrower batches, expected later.** A long table beside gates goes in up to 32 batches and not 8, and the schedule allows each four layers more. In the model each gains under 3% by itself, and both together 8%. That is why [a longer allowance alone](../measurements/the-floor-of-a-night.md) had failed.
- **An operand is verified once for all its products in a layer.** A shifter has 168 products of 26 columns. Only the Gram matrix now goes by the products, and the log, the blending and the merge by the columns. It saves a tenth of a member's processor time in an iteration.
- **Non-receivers lead by 32 layers,** and not 8. The model sees no gain in that, and the one below is within the noise.
- **A claim is shrunk in strides that fit the cache.** By calculation, a full-size opening reads 0.25 GB from memory for it and not 2. We did not time it.

| Near, an iteration, nine times each in turn | Median s | Range |
|---|--:|--:|
| None of the first three | 3.02 | 2.84 to 3.13 |
| **All** | **2.59** | 2.44 to 3.06 |
| All but the batches | 2.85 | 2.57 to 3.15 |
| All but the operands | 2.71 | 2.64 to 3.16 |
| All but the lead | 2.68 | 2.53 to 2.89 |

All rows but the first also had 16 shuffle workers and the tail probe, which we did not keep.

| Seconds | Before | After |
|---|--:|--:|
| Near, two iterations beside a round of the mend | 10.6, 9.9, 8.5, 10.6, 11.3 | 8.8, 8.6, 9.2, 8.4, 9.0 |
| Far, an iteration, with a lead of 64 and an allowance of three | 6.8, 6.8 | 6.0, 6.2 |
| **Near, twelve steps of the later descent,** once each | **42.2** | **40.5** |
| Far, four of those steps, with a starved host | 46.2 | 45.1 |

In the first and third rows the batches gained next to nothing: without them the third was 40.8. We did not find out why. They add 5% to that descent's counted layers.

## What did not help

| Guess | Result |
|---|---|
| A lost last packet stops all five for TCP's 200 ms, as two traces seemed to show. So [follow it with a probe](keeping-the-links-busy/tail-probe.patch) | 2.59 s with it, and 2.52 without. With 0.3% loss, eight steps took 34.2 s and 32.8 |
| Sleeping cores wake slowly, so keep them spinning at idle priority | 4.3 to 5.1 s, against 3.7 to 4.9 |
| Send buffers of 256 KiB; of 512 and 1,024 | 4.7 and 5.0 s, against 4.3; no change |
| CUBIC, no `TCP_NOTSENT_LOWAT`, gathering writes for 0.5 ms | Within the noise |
| Checkers at idle priority, five unchecked batches, hops on more cores, ten lanes, 24 workers | Within the noise |
| Kings for narrower layers; other limits on a layer's gates | 1.5% fewer bytes, in the same time; within the noise |
| The busiest member sends 8% more than the mean, so let the others be a pass's kings | In the model, 1% fewer bytes in the same time |

**Counted, and not built.** A gate needs six messages, since five must contribute to a sum that three learn. A pass could have 7 hand-overs and not 9: one member applies a whole permutation, and two pairs each apply their own two factors of it, which hides it from four pairs.
But the check would then need its offsets in two orders at two members, who could read the permutation from them.

A slow member could be a non-receiver in every lane, which would take it off the path of all gates. We did not try that. Choosing another committee does the same for passes too.

## The pilot

Its layers are not narrow: they have 160,000 gates on average. On an idle machine of 32 cores, a layer of the descent takes 780 to 850 µs without log or checkpoints, and as much of a member's processor time.
In a trace, messages and wake-ups were 41% of the critical path, the checks before openings 12%, and nothing else over 8%. **We found nothing that shortens it much.**

| Twelve steps on loopback, three times each | Seconds |
|---|---|
| As it is (the first was cold) | 5.75, 3.29, 3.58 |
| Without the operands and the lead | 4.00, 3.56, 3.72 |
| [Spinning](../circuit/spinning.patch) for 300 reads; for 3,000 | 4.08, 3.26, 3.54; 4.92, 4.09, 4.32 |
| Two workers; eight | 4.21, 3.56, 3.77; 4.18, 3.42, 3.56 |
| Batches of 2¹⁶ words, and not 2¹⁸ | 3.70, 3.19, 3.31 |
| No huge pages | 3.77, 4.06, 3.85 |

With [smaller batches still and 19 workers](keeping-the-links-busy/pilot.patch) and all the rest, a whole `demo` took 74.0, 71.3 and 71.2 s, against 65.7, 78.9 and 75.0 with none of them. It took 7% more processor time and 10% more memory, so we left those two out.
