# The join and the splitting at the links' rate

10 January 2027.

**The problem.** In a full-size night the join sent 84 MB/s and the splitting 107, on links that carry 270. They took 360 and 585 s, although their layers are wide.

**The question for five real machines.** Where do the links idle in these two phases, and what does each remedy gain? One machine cannot say, since it has no links of its own.

**The answer.** Shuffles were the slowest part, and they were slow because they used few links at a time. A deal now takes about 3.2 s for 5.0, and a mix 1.8 s for 3.5.
**The aim was missed:** the bench's whole join sends 130 MB/s for 110, and a whole round of splitting 150 for 134. [What stands in the way](#what-stands-in-the-way) is mostly the sorts.

Times are from `solver_bench --firms 400000 --from join` and `--from splitting`, without checkpoints, on five virtual machines of 8 cores on shared hosts. [A script](at-the-links-rate/trace.patch) put timers around thirty functions of the
thread that drives the circuit, and switches around each change. The same step varied by a fifth within minutes, so only figures in one row compare.

## Where the time went

With `13a4568a`:

| Seconds, and MB/s meanwhile | The join | The splitting's first nine rounds |
|---|--:|--:|
| Layers of gates | 69, at 182 | 134, at 187 |
| Shuffles, and exchanges | 83, at 112 | 78, at 122 |
| Picking rows | 13 | 14 |
| Checks before openings, with the wait for the slowest member | 9 | 21 |
| Pooling the buckets of a long shuffle, on one core | 7 | |
| All else | 22 | 18 |
| In all | 203, at 110 | 265, at 134 |

**One TCP connection carried only 50 to 65 MB/s between half of the pairs,** and 250 between the others. Three carried 110 to 140 on the slow pairs, and a machine that sent to all four peers reached 310 to 530.
That explains both rates. A level of the join's sort sends 100 MB to each peer, and took 1.9 s. And a long pass used twelve of the twenty links, one of them twice.
[Several connections for each pair](../links/independent-streams.md) were built at the same time. With them that level's gates ran at 235 MB/s, but shuffles were no faster. All that follows is on top of them.

## What each change gains

A *deal* and a *mix* are the steps of [a long shuffle](../../docs/long-shuffles.md), of 3.8 million rows. The join has fifteen of each, counting the answers' smaller ones. Means are of two to eight steps.

| Change | A deal, s | A mix, s | Elsewhere |
|---|--:|--:|---|
| **Six lineups of heirs and kings** | 4.97 to 4.43 | 3.52 to 2.98 | Nothing shown in the descent. With one connection a pair, a mix went from 3.9 to 2.9. |
| **Tags go ahead** | 4.43 to 3.94 | 2.98 to 2.57 | A round of a mend: 2.96 to 2.85, within the noise. A round of splitting: about 1 s of 25. |
| **Batches of two columns, for eight** | 4.2 to 3.6 | 2.68 to 2.19 | Four columns gave 3.9 and 2.50. Without tags ahead, a mix went from 3.45 to 3.13. |
| **Six workers carry the tags, for four** | 3.33 to 3.24 | 2.42 to 1.80 | Nothing in the splitting |
| **Freed pages are kept,** one run each | 4.02 to 2.73 | 2.32 to 1.91 | A level of the sort: 2.38 to 2.07 |
| **The buckets are not pooled** | | | 7 s on one core, and 1.06 GB less to seal |
| **Tables are sealed without a copy** | | | 0.45 s for 552 MB. We did not time the waits that it ends. |

**Lineups.** The heir of a share may be any member of the next trio, and the king any of the last. Of the 19,683 choices of heirs, 391 forward and 1,040 backward keep five trips, give no link two hand-overs, and have no two members swap shares in one round.
[A search](at-the-links-rate/lineups.patch) picked six for each direction, among those in which few members send two shares at once. The busiest link carries one share a pass for two.
Without that restriction it would carry 0.83, but a lone pass would be slower on a thin link.

**Tags ahead.** The tags and the probe are 128 of a deal's 303 columns. They depend on nothing, so six of the twelve workers now carry them beside the table of the shuffle before. That also loads other members, since each route's path is turned by one.
[The argument](../../docs/exchange.md#tags-that-go-ahead) was reviewed by another model.

**Narrow batches.** A dozen passes of eight columns left together and moved in step, and at each stage only three members send. More and smaller passes spread over all stages.

**Pages.** The join gave its freed pages back after every step, because it once was the night's peak. It now keeps them while the member is under three quarters of its forecast and two thirds of its limit.
The bench kept all, and peaked at 10.0 GiB for 6.6. A real member has more resident, so it will return pages after some steps, and gain less.

**Checkpoints.** The circuit waited for any checkpoint of over 256 MiB, since the copies of its parts took three times as much. An interval of the join lasts 15 s, so that was most of its checkpoints, and not only the three that we had counted.
A table is now shared with the sealer, and the circuit waits only if blobs and copies take over 1 GiB. It still waits for every checkpoint after the next step, so that no liar can hold one back.

The bench's whole join took 172 s for 203, once each and 45 minutes apart, with all but the six workers. The hosts were slower by then: the same picking of rows took 20 s for 13, though some of that may be the buckets' doing.
A whole round of splitting takes 24 s for 26 or 27, and the bench's peak after five rounds is 7.8 GiB for 6.9. In a real night with several connections, lineups, tags ahead and no pooling, but before the other changes, the join took 185 s. That was on other machines than the 360 s.

## What failed

| Idea | Result |
|---|---|
| The next tags leave after a table, to fill the local work that follows | A deal took 3.84 s for 3.94, but a mix 3.23 for 2.57. |
| Tags ahead beside the splitting's merges, and on its way back | About 0.8 s of a round's 25. The bench's peak rose from about 8 GiB to 10.1, so we took it out. |
| Only one worker for the tags beside a sort | A round took 23.7 and 24.2 s, for 22.6 to 23.0. |
| [Sealing on four channels, and masking one piece while another travels](at-the-links-rate/sealing-on-channels.patch) | 552 MB took 3.5 s as it was, 4.1 and 4.5 on four channels, and 3.3 and 3.4 with masks drawn ahead. |
| A level of the splitting's sort is worth three times the comparisons: 22 levels for 30 | A sort took 11.3 s for 10.7. |
| Workers go on with traces of twice the length | Nothing shown |

**Wrong guesses.** We took the sealer's one thread for the reason that the join waited 44 s, but it sends 190 MB/s. We expected tags to be free beside the splitting's sort, whose links idle half of the time.
They save its fold 2 s, and cost the sort 1.1 to 1.7: bulk lengthens every trip of the sort, even at the lowest urgency.

## What stands in the way

- **The splitting's sort** is 10.7 s of a whole round's 24, at 120 MB/s. Each of its 30 levels sends 50 MB in a dozen layers for 0.23 s. Then it waits 0.07 s for the check, and takes 0.08 s to move and pick rows.
  Only a second stream could fill that: half of the buckets would be compared while the others' outcomes are checked and opened. That needs an opening in the background, as a checkpoint has. By calculation it gains 75 s in both sorts. We did not build it.
- **Picking rows** is 35 s in all. Half of that is cache misses, which moving the table into its order every few levels would save.
- **The busiest member of a shuffle** sends 3 bits where the mean is 2.6, whatever the lineup.
- **The ending** was not traced.
