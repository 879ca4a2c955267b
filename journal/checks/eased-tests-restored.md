# Eased tests, restored

A model that read the history of release aeb6ae80 listed fourteen tests and checkers that had been changed after they failed, or with a new design. Another model put each back or replaced it, as follows.

| Test | What was eased | What it is now | Evidence |
|---|---|---|---|
| The long histories' checker | Equal amounts became a range, up to more than is outstanding. Any run in progress or unbooked setoff was a ground to hold back. The firms stopped confirming what was held back. | [Exact amounts, and a ground for each invoice](#the-long-histories). The firms confirm again. | Six new tests plant violations. Two histories of aeb6ae80 pass: seeds 5001 and 5002, ten nights each, without faults or confirming. The grounds were written with those two in view. With confirming, CI's three nights pass, and so do 18 nights of a fresh seed, 5003. |
| Handovers when all are slow | Exactly 20 became at most 63. | Back, **expected to fail**: `when_all_are_slow_each_is_tried_once`. | There are 43. |
| Liars who stand by | 28 failures became 80. | Back, **expected to fail**: `nor_can_they_for_more_than_28_failures`. | They give a grace of 14 s, where the longest is 153. |
| The honest five's timeout | 640 s became 80. | Back, **expected to fail**: `so_do_those_who_need_up_to_640`. | The grace never passes 153 s. |
| Two liars who hide slow servers | It passes at 200 s, and a client gives up at 60. | The form with 60 s is **expected to fail**, in the simulator's `log_limits.rs`. | |
| The rolling upgrade | Every firm was given a debt. | That stays: the old test compared a run of 60 firms with a rehearsal of 59. The old workload has its own test, `a_book_that_stands_and_matches_nothing_…`. | The result is balanced, within its invoices, and as large as the rehearsal to the cent. That test mixes no releases. |
| The lattice of cents | A side of 24 became 16. | Back with its seed: `so_is_one_with_a_side_of_24`. | It passes. Eight seeds are still expected to fail. |
| Tubes and supply chains | Eight seeds became one and two. | All eight run in CI. | They pass, in 10.5 minutes of processor time. The worst shares are 0.9998 and 0.99909. |
| `tools/far` | Packets of 60,000 bytes became 9,000 on slow links. | Unchanged: the tool was wrong, since no link has such packets. | [Without the product](../bugs/silence-on-slow-links.md), 60,000 bytes left gaps of 2.9 s, 9,000 of 0.4 s, and the usual 1,500 of 0.2 s. So it is still harsher than a real link. Not measured again. |
| The benchmark's liars | They left 20 s of the reserve, and not 2. | Back at 2 s whenever they will not spoil again. Before a spoiling they keep 20 s, and take them then. | With 20 s they [spoilt ten committees, and not three](../committees/cheap-takeovers.md). The new form was not run. |
| `oblivious.rs` | It skips what a sort of several levels opens. | It still does in comparing calls, whose numbers follow from the shuffle. A new test does such a sort under 720 shuffles, and wants the orders of its first four rows to be uniform. | A planted tie is noticed. Later levels are **still not looked at** there. |
| The privacy game | It drops planes that follow from the coalition's own. | It still does, since the old form took the coalition's own coin for a proof. But the bits that are opened now always count. | `planted_leaks_are_found` has four leaks. The test after it plants [a sharing without randomness](review-of-the-interior-point-solver.md), which is a proof again. |
| The tour's chi-squared test | It failed, and the clear backend got another generator. | The same draws and limit, and a second test with five times as many from unrelated seeds. | [It was the generator](#the-tour). A shuffle that is stuck in one draw of forty is noticed. |
| A book's size after payments | Equal became not smaller. | Not smaller, and equal to that of the same firm's next book, which has all the bills again. | The old form fails by one byte, 24,445 against 24,446: only the later public header names a run. |
| Blocks that pile up | Samples at 85 and 175 s became peaks up to then. | The same ratio, and the second peak is taken up to 445 s. | A pile that only grows has its peaks at the samples, so whatever pile failed the old test fails this one. It passes. |
| A second computer's invoice | The export was written before the other's book, and not after. | Both orders are played. An earlier export must keep the invoice. A later one must drop it, name it, and say that the last book came from elsewhere. | The old form fails on aeb6ae80. It rested on the refusal of a folder that is behind, and now every sending starts from the newest book. To keep the invoice then would set off one that the newest export shows as paid. |
| A night of 40 minutes | A spoilt committee counts 16 s, and not 90. | Unchanged, and still expected to fail. The 40 minutes are its limit, and the 16 s a measured cost. | A set-up of 4.7 s, two intervals of 3.6 s and 4 s, from [the bound](../../docs/failing-servers.md). |

The three limits of committees are those of doubled timeouts, which [the rule of least waste](../committees/least-waste.md) replaced because liars could hoard them. [The grace](../bugs/long-silences-never-finished.md) and [the 28 failures](../committees/selections-from-version-3.md) have since been mended. The 20 handovers [would cost too much](../committees/selections-from-version-3.md#each-committee-is-not-tried-only-once).

## The long histories

A statement must show just what is outstanding. It may never show more, whatever the firm said it had booked. So a history in which a part payment hides a false "booked" now fails, which is a known bug.

The old equality cannot come back whole, since a program now holds an invoice back where it used to refuse the file. Each exception is one amount, from [the documented rules](../../docs/held-back.md):

- An invoice that the firm was told is held back shows nothing. One that is raised shows just what its last setoff left.
- One that stands at just what it was before a setoff may show that remainder without being named.

A held-back invoice needs its own ground, which the checker computes from the file and the statements. It has fallen since a setoff in doubt, or risen above its remainder. Or it shows more than it had fallen to, and is not confirmed. Or an unbooked statement is erased. Or its account is short, and would stay so without the largest invoice that is held back for that.

**A wrong guess.** We first let an invoice that came back wait for one export only, since the manual says to export again. Both histories broke that: it waits until it is confirmed.

## The tour

It did not fail by chance, and nothing leaked. We put the old generator back into a copy of the clear backend, and drew batches of 2,880 tours. Uniform tours give a mean of 23 and a deviation of 6.8, and the limit is 58.

| Generator and seeds | Batches | Mean | Deviation | Largest | Over the limit |
|---|---|---|---|---|---|
| Old, consecutive | 60 | 43.2 | 18.4 | 93.3 | 13 |
| New, consecutive | 36 | 21.6 | 6.1 | 36.0 | 0 |
| New, random | 60 | 23.2 | 7.0 | 38.7 | 0 |

The test's own seeds give 49.5, 47.4 and 82.8 with the old generator, whose first draws from neighbouring seeds are related. The clear backend serves rehearsals and tests, where nothing is secret.
