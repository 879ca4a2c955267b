# The library's resolver spun once a view had timed out

**How we knew.** At `4842df1d`, seed 7 of the simulator's `nights` never ended, and no simulated time passed. A debugger showed the consensus library's resolver asking our clock, over and over, to sleep until `SystemTime::limit()`.

**The cause.** [The pacemaker](../log/the-pacemaker.md)'s clock took every wait of over five years for a view's timeout. But the resolver waits until the end of time when it has nobody to ask.
That happens when a server lacks the proof of a proposal's parent, which it asks only of that view's leader, and the leader is muted for a bad message. Once the view had timed out, each such wait ended at once, and the task never yielded.

**Real servers had the same code,** and one lying leader could bring it about. By reading, the task would hold one of the log's threads and answer no peer's request for a proof, until the view or the 5 s of muting ended. A liar can renew both.
No vote or stored byte depends on it, and no release had it. The simulator has one thread, so there it was for ever.

| Option | Verdict |
|---|---|
| A wait beyond all the timeouts that we give the library never ends | Chosen. It is what the library's own clock does. |
| Give the pacemaker's clock only to the library's task `voter` | It would rest on a label inside the library. If that changed, no view would time out. |
| Yield before each paced wait | The simulator would go on, and real servers would still spin. |

With this change alone, that seed passes at `4842df1d`. The case is rare: on a later commit seeds 0 to 119 passed without the change, and so did 28 scenes with two garbling liars and two minutes of 20 to 50% loss.
So the test is of the clock itself: `a_view_that_times_out_ends_no_wait_but_its_own`. The parts of the library that get this clock sleep in three places: the view's timeout, and the resolver's two deadlines. Read them again when it is upgraded.

With the change, 1,070 seeds ran and all passed: the first 700 of `nights`, 210 of `amendments` and 160 of `scenarios`.
