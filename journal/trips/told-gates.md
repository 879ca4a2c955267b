# Told gates, and two layers in a trip

10 January 2027.

## The problem

A night of 2,000 firms at 30 ms and 100 Mbit/s took 46 minutes, of which 35 were spent waiting for some 145,000 one-way trips. Most were narrow layers of gates, one trip each.
Shallower adders had been used wherever they paid, so the trips had to come out of the protocol.

## The design

A *told* gate is reshared to all five under a mask that was drawn beforehand. The product of two told values is then the product of their masks, which can run a trip sooner, plus local terms.
The compiler (`crates/circuit/src/pairing.rs`) finds each program's earliest end, and then gives each gate, from the end backwards, the cheapest form that keeps it. Gates and products stay as many, and the check is unchanged.
[The protocol](../../docs/protocol.md#4-subprotocols) has the rules and the proofs.

| Question | The prototype | Now | Why |
|---|---|---|---|
| Where is a mask born? | As a node of the recorded graph | In the compiler, just before its gate | A node could be evaluated in one program and told in a later one, where nothing could check it. A split's secret half is now recorded as value XOR public half, and becomes the mask only if both are in one program. |
| Is it fresh? | A search for cycles | A look at the operation before | The list's own order is the proof's. |
| Who may tell it? | Anybody, with any column | The holder of a token, once | |
| A linear term | Its product with a column of ones | Its product with itself | No special case when it runs. |
| The local terms | Two copies and two sums a product | Three updates in place | |

## The argument

The old Lemma 1 took messages in order of time, each with a fresh pad. That fails once a mask is multiplied before it is told. The new one fixes the liars' messages and solves for the pads in order of data flow.
Another model attacked it and found no hole. It asked for one hypothesis to be stated, that nothing branches on a told bit, and in the code it found a weakness: a mask ended at the column's length, but a message at the word's.
Stray bits in an operand, which had been harmless, would have been told in the clear. Masks now cover whole words.

Four mistakes were planted, and each is now caught.

| Mistake | Caught by | Note |
|---|---|---|
| A lane hands out the same random bits twice | `rank` | The prototype's trial showed that the privacy game misses it. |
| Two told gates have one mask | `rank` | **Our first rank test missed it.** It multiplied a mask by a secret. Positions are its samples, and those where the secret was set covered for the others. Masks are now multiplied by ones. |
| Told bits are left out of the comparison | `lying_about_told_gates` | A verdict is opened. |
| A mask ends at the column's length | `lying_about_told_gates` | |

## What each change gains

All is **counted** by `crates/clearing/examples/costs.rs`, for the solver on `market` with the sizes for members who are far apart. Bytes are a member's. Gates are the same in all rows of a table.
The circuit changed on the same day, so only rows of one table compare. On shares, with the logical clock of `examples/clocked.rs`, the first steps of a descent of 500 firms waited for 4,081 trips where 4,055 were counted, and without pairing for 6,940.

| 2,000 firms, the short descent, 8.2·10⁹ gates | Layers | Trips | MB |
|---|--:|--:|--:|
| Not paired | 57,570 | 60,131 | 1,625 |
| **Paired** | 37,194 | **35,035** | 2,406 |
| Nearby: not paired | 57,570 | 64,862 | 1,472 |
| Nearby: paired | 37,194 | 52,632 | 1,492 |
| Nearby, if a lone lane had the limit of eight there too | 37,194 | 36,726 | 2,101 |

At 15 ms one way and 100 Mbit/s, the first pair of rows is 376 s less waiting for 62 s more sending.

**One trip or two.** Skipping the king adds 2 bits to a gate that goes by proxies, 6 to one that cannot, and 12 to a told one. The prototype had one limit for all three. We weigh them 1, 3 and 6, so a saved trip has one price.
A lone lane had a twentieth of a large night's limit, though its links are no slower.

| 2,000 firms, the long descent, five-trip passes, 17.5·10⁹ gates | Trips | MB |
|---|--:|--:|
| Not paired | 135,622 | 3,238 |
| Not paired, with the limit of eight lanes | 134,327 | 3,354 |
| Paired and weighed, with the limit of one lane | 93,353 | 3,457 |
| Of two | 87,028 | 3,939 |
| Of four | 82,087 | 4,605 |
| **Of eight** | **80,113** | 5,128 |
| Of twenty | 79,686 | 5,343 |

A trip of 15 ms is worth 190 kB at 100 Mbit/s, and ten times that at 1 Gbit/s. The step from four to eight pays 265 kB a trip here, and 170 kB with passes of three trips.

**How long a gate is told.** We hoped for a third of a large night's trips. It is about half of that nearby, and between regions the gain is 3% of the bytes instead. A ripple over all accounts fills a layer by itself, and two of those through kings take as many trips as two by proxies.

| 400,000 firms, the short descent, 1.94·10¹² gates | Layers | Far: trips | GB | Nearby: trips | GB |
|---|--:|--:|--:|--:|--:|
| Not paired | 143,797 | 172,339 | 328.5 | 232,683 | 303.1 |
| **Up to about 2²¹ rows** | 111,708 | 171,521 | 318.7 | 195,952 | 307.1 |
| Up to 2²³ | 96,967 | 167,216 | 320.9 | 171,593 | 318.6 |
| The same, with twice the limit for layers without proxies | 96,967 | 159,675 | 328.8 | | |

Nearby a trip is worth about 0.3 MB. The first step pays 0.11 MB for one and the second 0.47, besides its processor time. With the long descent and the prototype's one limit, telling everything saved 55,000 of 263,000 trips for 47 GB.

**Processor time.** We **measured** `solver_bench --firms 2000 --steps 15` on loopback, five members on four cores of a crowded machine, in turns.

| A member | Not paired | Paired |
|---|---|---|
| Processor seconds | 4.4, 4.9, 4.3, 4.7, 5.2 | 4.8, 4.6, 5.5, 5.6, 5.8 |
| Wall seconds | 9.6, 10.5, 9.1, 10.1, 11.1 | 11.2, 10.7, 11.9, 10.8, 13.4 |
| MB | 140 | 141 |

**So pairing loses about an eighth on loopback,** and wins once a trip takes a few tenths of a millisecond, by calculation. A profile gave 7% more samples, spread over the kernel, linear gates that run on both halves, and copies. Pairing itself is under 1% of them.
We pair regardless. The members' vote cannot tell loopback from one region, and a rehearsal would no longer count what the servers run. We did not measure processor time or memory at full size.

## What did not help

[A patch](told-gates-trials.patch) has the switches for most of these, on the commit that brought told gates.

| Idea | Result |
|---|---|
| Keep gates that can wait out of narrow told layers | 0.1% fewer trips at 2,000 firms, and 0.7 to 1.2% at 400,000 |
| Put them in the emptiest, the fullest or the last layer | 0.1% |
| Count a pass double when deferred work is cut to fit, since gates now count half | 0.1% |
| Send straight to the trio after a short pass too | 73 trips of 65,346. The layer after a pass is nearly always told. |
| Send gates that can wait through kings, beside the next layer | Not built. They are 30% of the untold gates and 3% of the told ones, which bounds the gain at about 9% of the bytes. |
| Three layers in a trip | Not built. A model that ignores the cost gives 13% fewer layers for vectors of up to 4,096 rows, and 15% up to 16,384. The second hidden layer needs up to nine gates for one. |
| Fewer than 20 bits for a told gate in one trip | We found no way. Each of five parts depends on the last trip's result, and each member needs their sum. |

## The prototype's trials

These were counted earlier, on whole nights of the long descent. Each middle row adds its change to "tuned" alone, which has 32 workers for passes and higher limits.

| 2,000 firms | Trips | Gates, 10⁹ | GB |
|---|--:|--:|--:|
| Before | 147,357 | 17.9 | 3.3 |
| Tuned | 118,889 | 17.9 | 3.4 |
| Paired layers | 72,551 | 17.9 | 5.6 |
| Masked running sums | 101,012 | 19.9 | 4.2 |
| Carry-save totals | 120,720 | 18.0 | 3.5 |
| Shallower comparisons | 116,293 | 18.1 | 3.5 |
| Passes of four trips | 114,007 | 17.9 | 3.5 |
| All | 57,158 | 20.8 | 6.7 |

With all of them a real night at 10 ms one way and 1 Gbit/s took 881 s for 1,659. Its first 80 steps at 10 to 30 ms took 293 and 310 s, 365 without pairing, and 504 before.
Time falls less than trips, since a told layer waits for the slowest of all ten links.

At 400,000 firms it counted 205,547 trips and 500 GB tuned, and 151,693 and 523 GB paired. Its schedule left no allowance for a long pass's bytes, and its told layers skipped the king up to the full limit.
Skipping all kings saved another 54,000 trips for 370 GB. An arithmetic engine was estimated and dropped: an account's shifts and clamps need fifty multiplications where twelve would break even, and both checks would need new proofs.
