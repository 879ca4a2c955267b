# A cheaper log

## The problem

On two cores the tests took 43 minutes, and one fault test ran out of time. We had blamed the computation's 17,000 layers. But seven **idle** servers already used half a core,
and in the fault test the log and its store had 73% of the samples, against 18% for the run.

A view of the log cost the seven servers about 600 TLS writes, 90 syncs, 1,500 switches of threads and 0.1 s of processor time, whatever its block held. No function had even 2% of that. On our virtual machines
a thread that only wakes, looks and sleeps costs 30 µs, and a woken task with cold caches 100 µs. So the cure was fewer events, and not faster code.

An idle log made four views a second. Under the fault test's 20 books a second it made the next view as soon as the last had ended, and so took whatever processor time it could get. The run has no such
appetite. Each of its layers waits for three or four threads in turn, and each of those stood in line behind the log's.

## What we changed

All figures are from the development build, on two cores.

| Change | Effect |
|---|---|
| Votes and blocks are one-way requests, which get no acknowledgement and no task. A message is still a call if none was answered in the last second, so a dead connection is noticed after 5 s and not 4. The log has as many threads as the server has cores, up to 8. | Idle: 11,800 writes in 5 s became 6,200, and 520 ms of processor time a second became 417 |
| The runner's four threads, which looked at the log 50 times a second, sleep until it changes. Its port blocks in `accept`, and the four repairers sleep until a book can be due. | The runner's were 85 of the 417 ms |
| After two empty blocks a leader waits 750 ms for an entry, and not 250. | A third of the idle views |
| After the first entry of a view a leader waits for as long as its last vote took, up to 150 ms. | One book's seven entries share a block. Under load, 11 views a second became 6.5 |
| After eight blocks with entries, and with five authors waiting, it waits the whole 250 ms, unless 32 KiB have gathered. | At most four views a second under a trickle. A rush is not held up, and nor is one firm that sends book after book |
| The status reads the limits of cores and memory once. | Some 40 system calls fewer for each answer, which anybody may ask for |

The last rule of pacing is there mainly for seven servers on one small machine. It costs a real firm up to 250 ms on a receipt, at between about 10 and 300 books a second.

## Why an idle log cannot stop

PBFT runs its timer only while a request waits, and we wanted the same. But the consensus library's timeouts start with each view and cannot be paused, so every view must end within 1.2 s.

| Option | Why not |
|---|---|
| Give the library a clock that stands still while no entry waits | A liar could send an entry to only some servers, whose timers would then run alone |
| Let idle views time out | Heights would stop growing, and the cutoff, recovery and the leaders' reputation all count on them |
| Wait 750 ms always, and judge a leader from when an entry is waiting here | A liar could show its entry to all but an honest leader, and have that one's turns skipped |
| Wait longer only after two empty blocks, which all can see | **Taken** |

It has a price. Two lying leaders in a row can now keep the first entry after a lull waiting for 2.4 s unpunished, where it was 1.7 s. And an idle view leaves a slow disk 450 ms of its timeout, where it left 950.
The review found that a liar could hold back the votes for its own block, and so show after the fact that the log had not been idle. So an excuse for waiting is never taken back.

At first a leader also waited that long for entries that were there as its view began. A liar's always are, so in the simulator a flood then made 14 saves take 11.5 s, where they now take 8.7.

## Three tests were replaced

A model that had not written the change checked each.

- `an_idle_log_does_not_fill_the_disk` asked for 150 blocks in 100 s. It now lets 200 s pass, and has the same limits.
- `two_leaders_in_a_row_stall_the_log_only_once` failed. It allowed stalls during five saves, which used to span a round of turns. A save now takes one view, so one liar's *first* stall fell into the sixth.
  The trace showed each liar stalling exactly once. The test now allows stalls for one round of views, and then none for 34 saves and 100 views.
- `an_author_that_replays_enrolments…` failed, and on 15 of 40 other seeds too, with a save of 7 to 15 s. The saves had run into the nightly cutoff, with clocks up to 10 s off, and a book then waits for the close.
  Mending the wait above left 8 of 40. The test now has no nightly cutoff, and no save is slow on any of the 40. On one, the flood never gets in.
  The code before the pacing [waits just as long](../bugs/two-stalls.md#a-save-at-the-cutoff).
