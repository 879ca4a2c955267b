# Measurements, commit by commit

This is the full record behind [the page on performance](../../docs/performance.md), in the words of the time: the descent is now called PDHG,
the settlement push-relabel, and a segment a checkpoint interval.

## At `d13684a`

[The page](../../docs/performance.md) has the four nights. They are all that we ran on this commit. Seven nights at `f9534a1`, among them a month end, one invoice a pair and two liars, were lost with their machines before we had read
their results. They had taken most of what we could spend on machines, which is why those three were not repeated. **Fetch results as they come.**

Part of an earlier night had pointed to 36 minutes far, and that held. Since `378a6d5` a far night has lost six minutes: 100 s of checkpoints, 70 s of needless changes of committee, and the rest
in the computation, from [fewer gates](../circuit/fewer-gates.md) and [less idle links](idle-links.md), though the sweeps in the cells have grown. Some of it may be quieter hosts.

**Why far misses 33 and near 14.** The cells cost as much as the first solve: `until-balanced`, which skips them on an ordinary night, takes 17 minutes far. The sweeps take a third of a far night and send a quarter of its bytes, since each of their
21,000 layers waits for a trip. Nearby a member sends about 1 Gbit/s and uses a third of its cores, so neither is the limit alone: sending and computing still take turns. We would not shorten the cells for speed, since that costs cleared value.

The night with two failures showed a small fault. `gridlock status` said that it had taken 984 s, which was the time since the rebuilt server had first seen the run. It now shows the median of the servers' times.

## At `378a6d5`

Ten cooperatives ran at once, on hosts that we ourselves kept busy. The sort took 3 GiB too much, and was slower than a first night's timetable allowed, so healthy committees were replaced. Both were mended in `2c8b99d`.

| Night, at `378a6d5` | Minutes | Our aim | Healthy committees replaced | Most sent by a server | Peak memory |
|---|---|---|---|---|---|
| Near | **24.0** | 14 | 0 | 148 GB | 14.3 GiB |
| Far | **42.3** | 33 | 4 | 152 GB | 14.1 GiB |
| Far; after 30 minutes, one member dies for good and another loses its disk ¹ | **44.2** | 36 | 3 | 155 GB | 14.2 GiB |
| Far, `until-balanced` | **22.6** | 18 | 2 | 82 GB | 14.2 GiB |
| The same with both faults mended (`2c8b99d`) | **18.8** | 18 | 0 | 77 GB | 10.9 GiB |
| Near, one invoice for each pair of firms ² | **39.5** | 28 | 0 | 267 GB | 14.2 GiB |
| The same, far, `until-balanced` | Not settled after 40, and stopped | 40 | 3 | | 14.6 GiB |

¹ The machine that died was taken away by its host. A minute later we killed a third server as planned, so the run paused, as it must, for 6.7 minutes until we restarted that one. The figure leaves the pause out.
After the first death a new committee was at work within seconds, and the empty disk was rebuilt in 2.3 minutes while the run went on.

² It cleared only 0.5% of what was owed, and so did `rehearse`. That was a third fault of `378a6d5`, in its schedule: a later rehearsal cleared 40%, at the same cost. It also kept the far night from balancing, we suppose.

We stopped three more nights early, and compared them with healthy ones at the same point:

| Night | After | It had taken longer by |
|---|---|---|
| Near; a server pauses for 2 s in every 10, and is swapped out after 89 s | 11 minutes | 11%, on other machines |
| Near, a second night; two liars are as slow as they can be without leaving evidence | 10 minutes | 22% |
| The same, far, `until-balanced` | 16 minutes | 20% |

| Night | `gridlock status` before the cutoff | It took |
|---|---|---|
| Near | 17.4 minutes | 24.0 |
| The next night there | 23.9 | |
| Near, one invoice a pair | 34.1 | 39.5 |
| Far | 56.8 | 42.3 |
| Far, at `2c8b99d` | 38.4 | Not run |

The far forecasts at `378a6d5` rested on a rate that was measured while the books were arriving. It is now measured again after them.
The forecast of memory was 11.3 GiB in all these.

These are the other runs of that day, on `market` with 12 million invoices unless it says otherwise.

| Night | Commit | Outcome |
|---|---|---|
| Far, the former solver and engine | `a83f60a` | 36.5 minutes, 148 GB, 10.3 GiB; two committees replaced |
| The same machines, half an hour later and on busier hosts | `71b823b` with `947b3d2`, `58672a5` to `e08bf99`, and intervals of 40 s | 31.2 minutes, 130 GB, 10.9 GiB; one replaced |
| Far, one attempt: 41,462 gates an invoice, 35,632 layers | `03e3e3a` with the send queue | 23.7 minutes, 92 GB, 11.1 GiB; one replaced, by the former rule |
| Far, three attempts before they were shortened | As `e08bf99` | Stopped after 34.6 minutes, at 59,000 gates an invoice; none replaced |
| Near, 30 million invoices | `378a6d5` | Stopped after the sort, at 10.4 minutes and 30.0 GiB; four replaced |

**What we got wrong.** From the third row we fitted 0.29 minutes for a thousand gates an invoice, 0.27 for a thousand layers, and 1.5 besides, and cut the schedule to 34 minutes by that. The schedule came to 36.6 by its real counts, and the night took 42.3.
Checkpoints took 174 s, four changes of committee about 80, and the hosts were slower. One run was too little to plan by.

**Why near took 24 minutes, and 13 before.** The circuit has 17% more gates. As a control we ran the former circuit at a quarter of the size, on one set of machines, once with each engine.
Five steps of PDHG took 5.9, 5.4, 6.2, 5.2 and 5.5 s with the former, and 7.2, 6.5, 7.3, 5.9 and 6.0 with the present one. **So about 15% is our own doing.** The rest seems to be the hosts, which we ourselves loaded with 600 cores:
the former engine took 1.4 s for a billion gates, where it had once taken 1.0 at full size.

**What to try next.** Find out what the send queue loses nearby. Cut the schedule by a tenth, or overlap the sweeps with wide work, since they use a third of the link. Seal checkpoints beside the next step. Then time whole nights one at a time.

## On one machine, at `d13684a`

### Against earlier commits

`tools/bench 20000 market 1` ran on an idle 32-core AMD EPYC, with the commits in turn. **We had allowed 200 s for the whole command, which was too little, so the later two have only a bound.**

| Commit | Seconds for the run | Gates an invoice | Layers |
|---|---|---|---|
| `3c8cc55` | 89.5, 94.4, 109.1 | 58,470 | 44,913 |
| `5f20a97` | Stopped, three times | | |
| `d13684a` | Stopped, three times | 105,983, by rehearsal | 78,306 |

Sending and fetching took about 6 s at `3c8cc55`. So at this size a night now takes at least about twice as long. The circuits differ: this one has 1.8 times the gates and 1.7 times the layers,
so the comparison says nothing of the engine. At this size it clears 12 cents more, of 132 million.

### A pausing server

`cargo bench -p gridlock-adversary --bench faults -- --firms 6000 all-well pausing` ran three times on that machine, a few commits after `d13684a`.

| | Seconds |
|---|---|
| All well | 113.6, 113.0, 113.8 |
| A member pauses for 2 s in every 10 | 122.2, 124.8, 111.6 |

The medians differ by 7.6%, and the worst pair by 10.4%. The member was swapped out each time, and no interval was redone. We do not know why the last night lost nothing.

The benchmark had first failed three times out of three. It required every night to give the first night's setoffs, which has been wrong since each run draws its own coins: two healthy nights of 300 firms failed it too.
For the runs above we held each night to a rehearsal with its own coins instead, and all six were equal.

### Links that lose packets

The pacer had changed since [the last such test](../links/one-send-queue.md#loss). Here 20,000 firms had 50 Mbit/s and packets of 1,500 bytes, so that bytes and trips weigh about as they do at full size.
The two nights of a row ran side by side, on a machine that other work kept very busy. We stopped both after the same step, which was before the first sweep.

| Commit | Layers | Seconds on clean links of 40 ms | On links of 5 to 40 ms that lose 0.1% | Ratio |
|---|---|---|---|---|
| `0801400` | 17,079 | 1,208 | 1,149 | 0.95 |
| `d13684a` | 26,782 | 1,853 | 1,825 | **0.98** |

Our aim was at most 1.25, and no committee was replaced. The lossy links are also shorter on average, which hides what the loss alone costs. Loss at a high rate is still not measured, nor are the sweeps.
In all four, the log stalled while all books were being sent at once, and stretched its timeouts: once on the clean links, and twice on the lossy ones. Every book was saved.

```sh
STEPS=80 tools/far/night 20000 50 40 40 0 1500
STEPS=80 tools/far/night 20000 50 5 40 0.1 1500
```

## With the former solver

**A night of 400,000 firms and 12 million invoices took 13 to 18 minutes on seven machines in one region, and 18 to 21 with two of them failing
or lying.** With servers 20 ms apart on 1 Gbit/s it took 37, and 38 with a liar and a crash. Our limit is 40, and our aim was 20. The network sets the pace: a server uses about three of its eight cores.
The rest of this page is about that solver.

## Conditions

Seven rented virtual machines, each with 8 AMD EPYC cores and 32 GiB, and one more for the firms. They shared hosts with
others, and their traffic went through tunnels on their own cores, in packets of up to 60 KB: round trips of 1 to 5 ms, and at best about 300 MB/s for one.
Each row is **one run**, and every whole run on these commits is here. The letters name sets of machines. Our machines were up to a third
slower in one hour than in another, so small differences mean nothing.

The economy is `market`, with seed 201, which was never used for tuning (seed 1 in the two rows marked ¹). Its 398,916 firms all really sent and fetched.
Time runs from the request to close until publication, with all set-up and checks. **Every first night gave the same file as `rehearse`.**
That is 2,731,907,989.08 of an optimum of 2,731,908,215.72, or 99.999992%.

## The main job

| Night | Commit | Machines | Minutes | Segments redone | Most sent by a server | Peak memory |
|---|---|---|---|---|---|---|
| All well | `42cb030` | E | **13.4** | 0 | 130 GB | 10.3 GiB |
| All well | `36e59cc` | D | **15.2** | 0 | 129 GB | 12.5 GiB |
| All well ¹ | `8e8affa` | A | **17.8** | 0 | 143 GB | 12.1 GiB |
| All well | `6332687` | C | **17.1** | 0 | 130 GB | 10.1 GiB |
| One server pauses 2 s in every 10 | `6332687` | A | **16.2** | 0 | 124 GB | 10.2 GiB |
| Halfway, one server loses its disk and another dies for good | `36e59cc` | C | **17.9** | 1 | 132 GB | 12.4 GiB |
| One server lies, and halfway another dies | `36e59cc` | B | **18.3** | 4 | 137 GB | 11.2 GiB |
| Two servers lie | `36e59cc` | B | **20.8** | 3 | 135 GB | 11.5 GiB |
| 20 ms apart, 1 Gbit/s each ¹ | `97ed0fb` | A | **37.0** | 0 | 147 GB | 11.8 GiB |
| The same; one server lies, and halfway another dies | `42cb030` | E | **37.8** | 4 | 157 GB | 10.1 GiB |
| A second night, on which every book is new and a run behind | `36e59cc` | D | **21.0** | 0 | 156 GB | **20.3 GiB** |

Before [the second round of work](full-scale.md#the-second-round), a night took 26.0 minutes, 29.7 with two failures (`df91830`), and 44.4 with a liar and a crash (`859e3ef`).

- **Memory.** Our aim was 12 GiB. A first night has met it since `6332687`. The second night, which is the worst case of one missed run, has since `0f84cd4`: [10.6 GiB](#one-machine).
- **13.4 minutes** is probably the machines' doing. The circuit is that of `36e59cc`, and we know of no change that would gain a tenth.
- **Pausing.** The member was swapped out after two minutes, at the second change of committee. We cannot tell its cost from the noise.
- **Two failures.** Both were members. A new committee sat 4 s later, and the empty disk was rebuilt in 59 s while the run went on.
- **The liars** flipped a bit in each committee that they sat in, and were ready to forge checkpoints. One of the two also accused honest members.
  They did not collude or play for time. [Two who do that perfectly can take a run past 40 minutes](../../docs/failing-servers.md#how-many-minutes).
- **20 ms** leaves only two or three minutes to spare. There the liar spoilt three committees. The two rows are from different machines, so they do not show what the failures cost.
- **The second night** sent the first night's books again. It set off nothing, which is right: what the first left open has no circle.

Afterwards all firms fetched their statements in 34 to 56 s, from one machine over shared connections. Sending all books took 40 to 90 s in the same way.

## One machine

`gridlock demo` on the same economy, on a virtual 32-core Xeon with AVX-512 and 126 GiB. Our aim is 15 minutes. `tools/bench 400000 market 201` repeats it.

| Commit | Seconds for the run | Peak memory of a server |
|---|---|---|
| `42cb030`, two runs in a row on an otherwise idle machine | **696.7, 691.1** | 10.2 GiB |
| `c4b40b9`, two hours earlier | 482.9 | 10.2 GiB |

Each gave the same file as `rehearse`. We put the gap down to the machine's host. Straight afterwards the two commits took turns at 900,000 invoices:
79.9, 93.3, 85.9 s for `c4b40b9`, and 78.6, 90.0, 83.8 s for `42cb030`. They did not take turns at full size, so a slowdown that shows only there is not ruled out.

Here the processor is the limit, so the kind matters. **A 32-core AMD EPYC without AVX-512 probably misses the aim.** It took 286 to 339 s for
a quarter of the size at `c4b40b9`, and [three tries](baseline.md#why-they-did-not-finish) at the full size were stopped after 15 minutes.
[A kernel for it](engine-speed.md#processors-without-avx-512) has since gained 7%, which leaves an estimated 17 minutes.

Two nights at `42cb030`, by `simulate` on 30 of the Xeon's cores while the tests ran on the other two, took 753 and 682 s. On the second, every book was new and a run behind.
They peaked at 11.1 and **10.6 GiB**.

At `92117cf`, `committee_bench` gave 1.55 ns of CPU and 1.23 bits for a verified AND, and 112 to 134 ns for a 32-bit exchange of
one slot among 24 million. Our aims were 2.5 ns, 1.7 bits and 80 ns. [The journal](engine-speed.md) says where the exchange's time goes.

## Where the time goes

The night on the machines D and the one 20 ms apart without failures, as a member logged them:

| Phase | Seconds | 20 ms apart | Counted ANDs, billions | Layers | Sent |
|---|---|---|---|---|---|
| Reading the books, and the join | 123 | 293 | 104 | 4,524 | 18 GB |
| Descent | 304 | 805 | 312 | 23,822 | 54 GB |
| Settlement | 381 | 851 | 282 | 23,239 | 51 GB |
| Fallback, distribution and final check | 37 | 77 | 27 | 1,291 | 5 GB |
| Checkpoints | 45 | 150 | | | |
| Getting ready, changes of committee, and publishing | 22 | 42 | | | |

On the machines D a segment lasted 21 to 37 s, and 24 at the median. The longest step took 25 s.

| For comparison | |
|---|---|
| Our plaintext solver, exact, on one core | 30 s |
| The floor set by bytes: 129 GB at 300 MB/s | 7 min |
| The floor set by 52,876 layers, at one trip of 1 ms each | 1 min |
| The same at 1 Gbit/s, and at 10 ms | 17 min, and 9 min |

## Growth

| Invoices | Commit | Minutes | Most sent | Peak memory | ANDs an invoice | Layers |
|---|---|---|---|---|---|---|
| 120,000 | `6332687` | 1.2 | 1.4 GB | 0.8 GiB | 58,730 | 44,282 |
| 300,000 | `6332687` | 1.9 | 3.5 GB | 1.2 GiB | 57,820 | 44,442 |
| 1.2 million | `6332687` | 3.5 | 14 GB | 3.9 GiB | 58,997 | 45,734 |
| 12 million | `36e59cc` | 15.2 | 129 GB | 12.5 GiB | 60,467 | 52,804 |
| 30 million | `36e59cc` | **42.6** | 319 GB | 24.3 GiB | 60,933 | 61,229 |

Each equals its rehearsal. The month end, of 997,285 firms, cleared 99.99997% of the optimum. Our aim for it was 60 minutes and 32 GiB.

## Slow and pausing servers

10,000 firms on the machines B at `6332687`, one run each. All three equal the rehearsal.

| Night | Seconds | Segments redone | Changes of committee |
|---|---|---|---|
| All well | 111.8 | 0 | 0 |
| Every 10 s another server pauses for 2 s | 119.4 | 0 | 0 |
| After some 20 s, one member's link gets 10 ms of delay and falls to 100 Mbit/s | 109.2 | 0 | 1, within half a minute |

The last row is quicker than the first, so the noise is at least as large as these costs. [`cargo bench -p gridlock-adversary --bench faults`](../committees/least-waste.md#small-nights-on-real-processes) plays such nights on one machine.

## The cutoff rush

At `36e59cc`, 33,312 firms on 100 one-core machines sent their books, backups included, each over seven connections of its own. A
tenth confirmed nothing, and sent only padding. The time is from when a firm was due to start until it held five receipts.

| Firms a second | Servers | Half | 99% | Slowest |
|---|---|---|---|---|
| 500 | all up | 0.07 s | 0.11 s | 0.37 s |
| 500 | two down | 0.13 s | 0.32 s | 1.36 s |
| 500 | one killed after 30 s | 0.07 s | 1.12 s | 1.42 s |
| 5,000 | all up | 1.8 s | 3.1 s | 3.3 s |

At `859e3ef`, 99% took 0.38 s at 2,000 a second, and 14 s when all came within 2 s. So our aim of 2 s breaks between 2,000 and 5,000 a second.
Overload only slowed firms down: every one got its receipts in every row. We closed the third row's run. All 33,312 books were in it, and it equalled its
rehearsal, also as fetched by 1,000 processes with `--part I/1000`.

## Not measured

- Old and new commits alternately on separate machines. [On one machine](baseline.md) they were.
- Two liars or a lost disk on the slow links, a liar who plays for time at this size, or books that are several runs behind (two would need [about 14 GiB](../join/a-second-night.md)).
- On `42cb030`, the final code: the month end, the rush, a lost disk, two liars and pauses.
- `simulate` on 1,000 machines: its 1,000 parts ran on 100. A real wide-area network, with small packets and loss.
