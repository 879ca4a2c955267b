# Checkpoints in the background

**The problem.** Two liars can spoil twenty committees, and each loses the work since its last checkpoint. So checkpoints must come every few seconds. But one stopped the circuit for a check of
11 to 20 trips and for its openings: about 0.5 s near and 0.9 s far, which is a fifth of such an interval.

## The design

A check now covers the work between two [marks](../../docs/protocol.md#marks). At a mark the lanes hand in their batches, the passes' claims are set aside, and the changed parts are copied. Another thread
concludes the check and seals the copy, on a channel of its own and at the lowest urgency.

| Question | Choice | Why |
|---|---|---|
| What keeps later work from being opened on an earlier check? | A `Mark` owns its columns | The borrow that had done this would stop the circuit. |
| May two checks overlap? | Their verdicts may not | A route's tags serve all its checks. A failed verdict is one linear form in them, and from two, liars could cancel the tags. So a member waits for the earlier verdict, and a dropped mark ends the attempt. |
| Who decides on a checkpoint? | The vote after each step, as before | It is two flights, about 5 ms near. Members who marked at different steps would open a verdict on shares that do not belong together, so its comparison stays. |
| And a very large one? | Beyond 256 MiB the circuit waits | Its copy and blobs take four times its size, and the join's next step may be the peak of memory. A full-size night has three such. |

The exchange's proof needed no new idea. Part A, that passes are noise, never used the secrecy of the tags or the rightness of a pass's input. Part D now takes the checks in order.
[A hostile review](../checks/review-of-marks-and-shards.md) found no break.

## What it costs

We ran one member at 400,000 firms with its messages dropped, its verdicts ignored, and the opened values of a rehearsal played back to it. It took a checkpoint after *every* step.

| | Steps | Processor, on the circuit's path | In the background | Bytes |
|---|--:|--:|--:|--:|
| The descent's first steps | 35 | 3.2% | 1.2% | 3.5% |
| The join | 76 | 1.3% | 4.6% | 21% |

The join is under a tenth of a night. Its shuffles write their whole table several times, and one checkpoint for several steps skips little of that.

On five machines, 2 to 3 ms apart, an iteration of the descent took 2.14 and 2.15 s after a checkpoint, and 2.01 to 2.70 s otherwise. But the mark itself held the circuit for 0.12 to 0.17 s.
That was the claim of each route's last batch, which costs the same for one column as for 64. It is the 3.2% above, and is now computed in the background too. We have not timed the mark again.

A small night's checkpoints cost mostly votes and files, every two seconds. We have not measured that on an idle machine. [On a starved one](../circuit/replaying-programs.md#what-is-left) it is far over our aim of 5%.

## Memory

The same member's peak, in the join. Each row adds to the one before.

| | GiB |
|---|--:|
| Freed pages return within a second | 9.9 |
| **They return after each step of the join** | **8.6** |
| Batches of half the size, which send 1% more. Not taken | 7.8 |

The peak was the copy of a table of 620 MB, made on top of the buckets that its step had just freed. With logs of gates that double when they outgrow a batch, as they used to, the second row was 9.2.
The descent stayed under 8.7. A whole server on a real night peaked at 10.2, before either change, having resumed after the join.

## One set of factors

Both sides of a batch are now blended by the same factors, so only the sums G_ab + G_ba are computed. Measured earlier on `f74d5809`, side by side, that took 9 and 13% off a member's processor time in PDHG, 28% with AVX2,
and 4% in the sweeps. It had sent 0.7% more, because the smaller matrix fell under the limit for telling all five directly. That limit is now 1,536 words, and the matrix goes through a king again.
