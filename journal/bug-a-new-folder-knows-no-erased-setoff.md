# A new folder knows nothing of an erased setoff whose invoice had gone

**Open.** Named as a lead by the author of [the fix for third numbers](bug-a-debt-came-back-under-a-third-number.md), and shown by a tester of that fix on real servers, with the client of `cb1e896`.

**How it shows.** Invoice 1 is set off, and both firms cancel it without booking that. They go on sending until the statement is erased, 35 runs later, and both recover into new folders. Only then do they enter the debt anew as 9. It is not held back, and can be set off again. `status` only says that older setoffs may be missing.

**Cause.** A book tells of old setoffs only in its rows, and no row was left to carry a mark.

**What a fix would take.** Books could carry the partners with stranded setoffs, which changes their format. Or a recovered folder could hold back every new row until the erased runs are said to be booked, also at firms that never had a setoff. Neither was tried, for lack of time.

**The test** is `a_debt_that_is_first_billed_anew_after_its_statement_is_erased_is_held_back_in_a_new_folder`, which is expected to fail.
