# A Python loop over `watch` was told of one setoff twice

**Fixed.** Found by the check of the promises at `0471bbe3`, once, in the scene `a-python-loop-that-ends-at-a-setoff`.

**How it showed.** After two loops had been left at a setoff, a third got it twice. Nothing was set off twice, but a program that books each event, and not each `run`, would book it twice.

**Cause,** by reading. `watch` puts the event into the outbox, and only then notes that it has told of the run. Python ends the program when the loop is left. If that falls in between, a later loop gets the outbox's copy, and then another from the new program. The other order could lose the event.

**Fix.** Within one loop, the module passes over a run that this loop has already gone past.

**What is left.** If that loop ends before the new program has told of the run, the next loop gets it again. A note of handled runs in the folder should close that, and we had no time to try it. Book each `run` only once.

**The tests** are `test_a_loop_gets_a_setoff_once_although_the_program_tells_it_again`, and `test_nor_does_a_later_loop_if_the_program_did_not_start_in_between`, which is expected to fail. Both use a stand-in for the program.

**A review attacked the fix,** and played the scene once more, which passed. With made-up events, a run that was told again with a larger amount was passed over in silence. That would take a sum of erased statements that grows between two tellings, as after `recover` with an outbox left over. It was neither shown on real programs nor ruled out, and has no test. Comparing the amounts too would expose it.

**The second fix** closes both. The module notes the last run handled, and its sum, in `handled.json`, before it removes the event. The same run and sum are passed over in any later loop. A statement that covers a handled run in another way comes as the problem `partly_booked` (`test_a_run_that_is_told_again_with_another_sum_is_a_problem`). Both earlier tests now pass. We had meant the note to replace the outbox, but that also keeps problems that the program tells only once, such as an abandoned run.
