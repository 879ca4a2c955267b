# A slow command for telling stopped `watch`, and its pauses told of setoffs

**How it showed.** By reading: `watch` waited for the command of `--notify`. One that outlasted a round made it miss the next, which showed the servers that there had been something to tell. One that hung ended all sending, without a word.
By measuring at 07b5525: after ten nights with setoffs, `watch` paused 163 to 432 ms between two requests, and 131 to 174 ms without any.

**Cause.** The command ran inside the round. And the work on a firm's history, which grows with its setoffs, lay between requests.

**Fix.** Texts go into a queue in the firm's folder, and the command is run on them between rounds. If it is still running when a round is due, the round goes ahead. After a minute it is ended. A failure is printed as a problem, and the text is tried again.

At first only its shell was ended, and what that had started went on. It now has a process group of its own. The terminal's interrupt does not reach that, so a second shell waits in the group, and ends it if `watch` ends.
On Windows `taskkill` ends the tree, which no test has run.

The review for each run with a setoff went with [the guessing](bug-watch-guessed-what-was-booked.md). Each remaining pause, and the one before hanging up, is made up to 500 ms or to a power of two of that, counted from the last answer.

**The step now follows from what servers know.** Other commands came to be paced too, with a step of 50 ms, and a server saw how many steps the work needed. We measured the processor time of one sending, once each, in the development profile and with the servers' part included:

| Slots | 24 runs without setoffs | 24 runs that each set off every slot |
|---|---|---|
| 60 | 6 ms | 7 ms |
| 1,000 | 15 ms | 27 ms |
| 10,000 | 108 ms | 310 ms |

That is up to 12 µs a slot, and 0.85 µs for each setoff. So the step is longer by 40 µs for each slot of the newest book, and 1 µs more for each slot and statement, up to 2 s in all. It is fixed before a command's first request, and servers know both numbers.
Every pause gets it, since lengthening only those that read the history would show which do. Nothing is stored, and servers of any release see only later requests.
A request's timeout begins after its pause, and servers bear 30 s of silence. Another model reviewed this.

It costs each request 26 ms with the usual shape after a year, and 0.4 s with 1,000 slots.

**Still open.** Work that overruns the step still doubles it. That takes about two million setoffs in the folder, over 100,000 slots, a book that has shrunk much, or a computer that is several times slower. No fixed length holds on every computer.
`a_pause_does_not_depend_on_the_work` shows it, and is expected to fail.

**Tests.** `watching::a_notifying_command_that_hangs_or_fails_stops_no_round_and_loses_no_text` in `bin/gridlock/tests/cooperative`. In `bin/gridlock-firm`, `a_command_that_hangs_is_ended_after_a_minute_with_all_that_it_started` and the two beside it. In `crates/client`, `a_paced_client_is_silent_for_a_whole_step_however_little_it_has_to_do`, `a_pause_is_a_power_of_two_of_steps` and `a_pause_does_not_depend_on_the_setoffs`.
