# Five of five

10 January 2027. It follows [the floor of a save](the-floor-of-a-save.md#on-real-machines), where half of a rush's saves took over 1 s once one server was dead and one frozen.

**A frozen server costs no more than a dead one, and with quick disks two that fail cost a typical save about a tenth.** That holds on one machine and on real ones, and it held before these changes.
The slow saves come back if one of the five survivors is slow, or if the machines that play the firms are overloaded. The old run's logs are gone, so we cannot say which of those it was.

## The floor, in trips

A vote goes into the library's journal and the vote log, is witnessed by four peers, and is sent. That is three one-way trips and three syncs. A block is final after three votes in a row: the leader's, the others', and the last.
A save takes two blocks, and waits half a view for the first. With its entries' ways that is **about 24 one-way trips, or 0.24 s between servers that are 20 ms apart,** and a firm's connection adds six of its own. We measure 0.25 s with quick disks.

With seven servers each step takes the fifth quickest. With five it takes the slowest, and a slow disk is then in every step. 60 firms a second on 0.3.0, with syncs slowed by 1 ms at six servers:

| The seventh's syncs, ms | Median with seven up, s | With one dead and one frozen |
|--:|--:|--:|
| 5 | 0.27 | 0.36 |
| 12 | 0.30 | 0.48 |
| 25 | 0.31 | 0.69 |

So a save waited for about 16 of that server's syncs in a row. The whole distribution stretches, as it had on the real machines.

## What we found and changed

A trace of that server's syncs showed more than the protocol needs.

1. **The library has a file for each view.** It made one just before its first vote there, with three syncs, and erased one just before the next, with a fourth. The leader did so, and then the voters.
   The simulator's journal takes no time, so it never showed this. The files are now made three views ahead and erased in the background (`journal_files.rs`). The format is the same, and a crash can leave only an empty file or an old one.
2. **A busy leader began its waits afresh after a skipped view:** 50 ms for entries, and a fifth of a vote for sightings. Both now count from the last block.

| By itself | Where | Without, s | With |
|---|---|--:|--:|
| The journal's files | Real processes, 200 a second, two down, one survivor at 12 ms: the median | 0.50 | 0.43 |
| | All at 5 ms | 0.46 | 0.41 |
| The wait for entries | The simulator, 100 a second, two leaders down that are not neighbours: the mean | 0.541 | 0.520 |
| The wait for sightings, after that | The same | 0.520 | 0.508 |

The last two gain nothing that we could see if the absent leaders are neighbours.

## Before and after

`tools/far/rush 500 24 KILL:2 STOP:5`, on 16 cores of an AMD EPYC, three times each in turns. Each cell has the middle of the three medians and of the three 99th percentiles, and the slowest save of all three, in seconds.
"Around" is for saves that began from 1.5 s before the signals to 3 s after.

| Disks | Servers | Before | After |
|---|---|---|---|
| The machine's | Seven up | 0.26, 0.45, 0.83 | 0.25, 0.34, 0.48 |
| | One dead | 0.26, 0.40, 0.50 | 0.25, 0.33, 0.51 |
| | One dead, one frozen | 0.29, 0.40, 0.57 | 0.27, 0.42, 0.60 |
| | Around that | 0.29, 0.80, 0.97 | 0.28, 0.79, 0.87 |
| All at 5 ms | Seven up | 0.41, 0.56, 0.64 | 0.39, 0.55, 0.62 |
| | One dead, one frozen | 0.48, 0.62, 0.72 | 0.41, 0.53, 0.57 |
| | Around that | 0.48, 1.15, 1.23 | 0.42, 0.99, 1.05 |
| One at 25 ms | Seven up | 0.34, 0.95, 1.49 | 0.29, 0.53, 0.64 |
| | One dead, one frozen | 0.78, 1.03, 1.10 | 0.64, 0.84, 0.88 |
| | Around that | 0.75, 1.39, 1.50 | 0.60, 1.23, 1.37 |

With the slow survivor, 2.6 to 3.5% of the later saves took over 1 s, and none does now. Of the 2,250 around the signals, 128 to 177 still do.

## On real machines

**The question** was whether a slow survivor or the firms' machines had been the cause, which one machine cannot show. Seven servers had 4 cores each, and syncs of 0.6 to 1.8 ms. Two machines of 8 cores played the firms in 100 processes,
and 9 ms were added to all that any machine sent. Each row is one run. "Later" is from 3 to 16 s after the signals.

| | Seven up | Around the signals | Later |
|---|---|---|---|
| Before, at 250 a second, since one machine missed its start | 0.34, 0.49, 0.80 | 0.36, 0.88, 0.94 | 0.35, 0.47, 0.54 |
| Before, at 500, with the firms on 8 cores in all | 0.34, 0.54, 0.90 | 0.36, 0.91, 0.95 | 0.38, 0.52, 0.58 |
| After, at 500 | 0.33, 0.49, 1.03 | 0.34, 0.89, 0.93 | 0.34, 0.43, 0.49 |

In the whole of the last run, 15 of 20,552 timed saves took over 1 s, and the slowest 1.31.

**Playing the firms took 7 cores,** with their tunnels, and 8 once the frozen server's backlog was full and calls to it were repeated. So eight machines of one core would have been overloaded. We did not record how many the old run's had.

**The first two runs collapsed after those 16 s,** to saves of many seconds and failures when we stopped the servers. In the first, the servers grew idler and the firms' machine spent five times as long in its kernel.
That came 33 s into both rushes, whenever the backlog had filled. A machine had then used half of its 16,384 ports for each server, beyond which Linux searches long for a free one. We take that for the cause, and made no run with more ports to prove it.

## Wrong guesses

- That the frozen server's full sockets, or queries that wait for it, hold up the others. Two killed servers gave the same times.
- That lost packets count for more with five. Half a percent of loss changed the median by 0.01 s.
- That the absent leaders' views keep timing out. They are skipped at once.

## What is left

- A vote to skip an absent leader's view just misses the version of the vote log that holds the last vote before it. One version for both would save about 35 ms, by calculation.
- A voter could store a block while the leader's vote is witnessed, which is one sync of each view.
- The saves under way when two servers fail wait for up to two timeouts, since an honest leader may be as late.

The tests are in `journal_files.rs`, and `two_absent_leaders_add_little_to_a_typical_save`. A model reviewed the changes, and found that each start of the library would have added three empty files. It no longer does.
