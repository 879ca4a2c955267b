# Changing the circuit without keeping the old one

**The problem.** The solver is replaced, and the old circuit is not kept. Nothing named the circuit. A new committee would have read an old checkpoint's cursor as its own, and a mixed committee would have failed a check,
which marks honest servers as liars.

| Option | Why not |
|---|---|
| Compute only under a new `version` of the charter | It is the existing mechanism, but no run could finish until five operators had signed an amendment. |
| A tag of the circuit in each nonce, and a rule that selects five alike | An old server would apply the same log to another state, and keep that in its snapshots after its upgrade. |
| The same tag, with new servers holding back while three others are ready | No rule changes, but votes from before an upgrade are stale, and four servers can wait for each other. |
| Refuse old peers on the log | With three upgraded, no firm could save a book. |

**Chosen: the log and its rules do not change at all.** `CIRCUIT` is used in three places.

1. A stored cursor begins with it. A server that finds another circuit's gets ready from the books, as if there were no checkpoint. The head begins with five bytes that the old cursor's first number cannot be, so the old release refuses ours too.
2. The name under which members connect includes it. A member with another circuit is unreachable, and never gets as far as a check.
3. Servers ask each other for it every two seconds. One that is left short of five by other circuits says so, and does not report ready. Two liars cannot cause that while five honest servers are up. Nothing else rests on the answers.

## Why a run still has exactly one result

Only the log fixes a result, by five members' votes for the same, and it then selects no committee again. Releasing needs no circuit. So a fixed result is published by either release, and an unfixed one by whichever five finish first.
The cursor is public and named by its hash, so all honest members agree on whether to resume.

Beginning anew is what every committee does after an abort before the first checkpoint. It has a new attempt's id and fresh seeds, so no mask is used twice. It opens the same seed of the coins again. In a mode other than `fixed`,
servers see the bits that both circuits open, each of which the charter allows.

## What it costs

The work of one run, once. The run's progress falls back, and its checkpoints go on counting. Its recorded times mix two circuits, which can only make that night's timetable a poor guess for a later one.
A server that is left behind goes on reporting ready, and costs what a silent member does.

**Tests.** `a_run_that_was_half_computed_gets_one_result` and `a_result_that_was_fixed_is_published_and_not_computed_again` start from f74d5809's disks.
`a_run_pauses_while_circuits_are_mixed_and_then_begins_anew` upgrades three servers in mid-run and then two more.
