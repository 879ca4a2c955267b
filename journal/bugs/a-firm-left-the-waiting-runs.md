# A firm that sent behind waiting runs left them, despite its receipts

**Fixed.** Found by a model, in the check of [the fix that saves every withdrawal](servers-refused-a-withdrawal.md), which caused it.

**How it showed.** Four closed runs waited, and no room was spare. A firm sent a new book, and had no statement and no setoff in runs 2 to 4, although its earlier book was saved for them. Its program still told it to wait for those.

**The cause.** A run's input held every old book and statement that a new book had missed. So its memory grew with the number of waiting runs, and no reservation covers every number. A rule of admission can then only choose what to break: it refuses the book, drops the old ones, or overfills the run. We had tried all three.

**The fix** takes the cause away. Under version 3, a book that has missed several runs is `History::FarBehind`, and only the book itself is in the input. Before each batch of the catch-up, the run names the old books that it wants, and each member reads its shares of those from its disk. One firm's runs can fill many batches. So the book counts for the largest of itself and the old ones, however many there are, and no firm leaves a run.

## The argument

*Replicas agree.* The count goes by the enacted version, and the roster by that of the run's own terms. An amendment holds from the open run, so every book that is counted by the new rule is in a run that reads by it. A run that closed before keeps the input for which it was counted. Under versions 1 and 2 every verdict and roster is as before. No entry and no field of the state is new.

*No debt is settled twice.* A batch joins the new book with one old book at a time and subtracts what it finds, stopping at zero, as before. The order of those subtractions does not matter, and each missed run is in one batch. Retention and refreshes already kept all that a waiting book has missed.

*The shares are as sound as the input's.* They come from the same sealed books, statements and seeds, by the same function, with no message. A liar who supplies others is one who computes on wrong shares. What was supplied is used up within its step, so a checkpoint has none of it, and a new committee reads it again.

*Nothing new is opened.* A batch opens what any batch does. Which books are far behind, and so every size and time, follows from the public shapes and `accounts_for`.

*No run is overfilled.* A batch ends within one pair of books of its usual size. A server reads all the old books once, and drops them, before it reports ready. So one that lacks any sits in no committee.

## What it costs

- Each waiting run adds the time of a catch-up to the run of the books that were sent behind it, with no cap. Firms cannot cause that: they must still account for published runs once the work is over their quota.
- Books that have missed several runs have their old books read twice, once while the committee waits. Each batch also opens the earlier results, and the last refresh if a book is under it. Neither was timed at full size. Other runs have the same circuit as before.
- A withdrawal does not reach a run that has closed, as whenever room was spare. The firm is told so.
- A firm whose book the operators have just ended can still be refused, until that book's runs are published, if it was larger than the new quota and no room is spare. It then has no book on offer that a withdrawal could change.

**The tests.** `a_firm_that_sends_behind_waiting_runs_stays_in_them_and_is_told_so` replaces the one that was expected to fail. `backlog.rs` on real servers, `a_firm_stays_in_the_waiting_runs_…` and `a_withdrawal_is_saved_although_no_room_is_spare_…` had asserted that the firm leaves, and now assert that it stays.
`whatever_happens_the_sums_are_right_and_a_run_fits` now checks that no sending changes a closed run, and counts the old books in the input. `run/far_behind.rs` checks 40 missed runs against plain sums, from checkpoints and on three shards.
