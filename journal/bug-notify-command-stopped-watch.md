# A slow command for telling stopped `watch`, and its pauses told of setoffs

**How it showed.** By reading: `watch` waited for the command of `--notify`. One that outlasted a round made it miss the next, which showed the servers that there had been something to tell. One that hung ended all sending, without a word.
By measuring at 07b5525: after ten nights with setoffs, `watch` paused 163 to 432 ms between two requests, and 131 to 174 ms without any.

**Cause.** The command ran inside the round. And the work on a firm's history, which grows with its setoffs, lay between requests.

**Fix.** Texts go into a queue in the firm's folder, and the command is run on them between rounds. If it is still running when a round is due, the round goes ahead. After a minute it is ended. A failure is printed as a problem, and the text is tried again.

At first only its shell was ended, and what that had started went on. It now has a process group of its own. The terminal's interrupt does not reach that, so a second shell waits in the group, and ends it if `watch` ends.
On Windows `taskkill` ends the tree, which no test has run.

The review for each run with a setoff went with [the guessing](bug-watch-guessed-what-was-booked.md). Each remaining pause, and the one before hanging up, is made up to 500 ms or to a power of two of that, counted from the last answer.

**Still open.** A server sees which of those lengths the work needed, and the other commands and the page are not paced. In `watch` that can depend on setoffs only for a history that takes about as long to read as one of them. No fixed length holds every history.
`a_pause_does_not_depend_on_the_work` shows it, and is expected to fail.

**Tests.** `watching::a_notifying_command_that_hangs_or_fails_stops_no_round_and_loses_no_text` in `bin/gridlock/tests/cooperative`. In `bin/gridlock-firm`, `a_command_that_hangs_is_ended_after_a_minute_with_all_that_it_started` and the two beside it. In `crates/client`, `a_paced_client_is_silent_for_a_whole_step_however_little_it_has_to_do` and `a_pause_is_a_power_of_two_of_steps`.
