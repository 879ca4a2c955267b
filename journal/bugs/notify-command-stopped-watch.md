# A slow command for telling stopped `watch`, and its pauses told of setoffs

**How it showed.** By reading: `watch` waited for the command of `--notify`. One that outlasted a round made it miss the next, which showed the servers that there had been something to tell. One that hung ended all sending, without a word.
By measuring at 07b5525: after ten nights with setoffs, `watch` paused 163 to 432 ms between two requests, and 131 to 174 ms without any.

**Cause.** The command ran inside the round. And the work on a firm's history, which grows with its setoffs, lay between requests.

**Fix.** Texts go into a queue in the firm's folder, and the command is run on them between rounds. If it is still running when a round is due, the round goes ahead. After a minute it is ended. A failure is printed as a problem, and the text is tried again.

At first only its shell was ended, and what that had started went on. It now has a process group of its own. The terminal's interrupt does not reach that, so a second shell waits in the group, and ends it if `watch` ends.
On Windows `taskkill` ends the tree, which no test has run.

The review for each run with a setoff went with [the guessing](watch-guessed-what-was-booked.md). Each remaining pause, and the one before hanging up, is made up to 500 ms or to a power of two of that, counted from the last answer.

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

**A book that has shrunk** (10 January 2027). The history was allowed for as if every statement had the newest book's slots. A firm that went from 5,000 slots to 64 after a year so got 76 ms for up to 1.6 s of work. The step now counts each statement's own slots, by the length
of its file. The servers made those statements, and a statement's length follows from its book's shape and from public numbers, so the step still shows nothing new.

**Still open.** Work that overruns the step still doubles it. That takes about two million setoffs in the folder, over 100,000 slots, or a computer that is several times slower. No fixed length holds on every computer.
`a_pause_does_not_depend_on_the_work` shows it, and is expected to fail. In a generated market of 400,000 firms and 12 million invoices, 104 books have enough slots for that many setoffs in a year, if every run set off every slot.

We worked through these, and built none. The gains are estimates.

| Option | |
|---|---|
| A running total for each invoice, updated after hanging up | An invoice is set off a few times at most, so there are nearly as many totals as setoffs. They help only if the rules look them up, and the rules walk them: the check for [a debt that is billed anew](debt-billed-anew.md) goes through all by account and amount, and a ledger's balance through all that are not booked. A total for the named invoices alone would weaken those guards against settling twice. |
| One sorted file, filtered by number and by amount | It is perhaps twelve times as quick to read, which moves the limit and does not end it. It does nothing for a firm that never says what is booked. |
| No bound on the allowance | It hides any history. But after a year each request of a book of 66,560 slots would wait 27 s, and of a million six minutes, so a withdrawal could miss its cutoff. |
| A long step only for the pauses that read the history | Whether one does can depend on the files, as when `watch` tries rejected ones again, and that would then show by many seconds. |
| Read the history before the first request | `watch` begins at fixed times, so its first request would show the same. |
| Make the book between two rounds, and send it in the next | This is the fix that has no limit, since no server then waits on the work. It delays each unattended sending by a round, a person's sending after a new statement still shows the work, and it changes how every book is made. |

**Tests.** `watching::a_notifying_command_that_hangs_or_fails_stops_no_round_and_loses_no_text` in `bin/gridlock/tests/cooperative`. In `bin/gridlock-firm`, `a_command_that_hangs_is_ended_after_a_minute_with_all_that_it_started` and the two beside it. In `crates/client`, `a_paced_client_is_silent_for_a_whole_step_however_little_it_has_to_do`, `a_pause_is_a_power_of_two_of_steps`, `a_pause_does_not_depend_on_the_setoffs` and `the_pace_allows_for_the_statements_of_a_book_that_has_since_shrunk`.
