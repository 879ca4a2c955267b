# The servers refused a withdrawal, and the paid bill was set off

**Fixed under version 3 of the charter.** Found by models: in the check of the queue's fixes, in the test of the operators' tools of aeb6ae80, and in the review of [reserved quotas](books-that-do-not-fit.md).

**How it showed.** A firm has paid a bill and withdraws it. The servers refuse that book, so the one before it stands, and the bill is set off. Three rules did so:

1. The firm had sent `max_books_a_run` books (`too_many_books`).
2. Two closed runs waited, the book's catch-up took it over its quota, and no room was spare (`run_full`).
3. A cut quota had spared a book of the usual shape, and refused its successor of the same shape (`over_quota`).

**The cause.** These rules took a refusal to be harmless. But servers cannot tell a withdrawal from any other book, and must not be able to.

**The fix** is one rule: a book that is within its quota, or takes the room of the one that stands, is admitted.

1. The log counts a firm's books and refuses none for that. Beyond `max_books_a_run`, each server takes a new one only every 5 s, and says `Busy` in between.
2. A catch-up [needs no room for the number of its runs](a-firm-left-the-waiting-runs.md). Our first fix had the firm leave those runs, which broke its receipts.
3. A book is taken if it counts for no more than the standing one, and a cut would spare it too.

## The argument

*Replicas agree.* All three changes are in `verdict_for`, and wait for `version >= 3` of the enacted charter. aeb6ae80 stops at the amendment that raises it, and does not start on such a charter.
Under versions 1 and 2 every verdict is as before. No entry and no field of the state is new, so snapshots have the same bytes. The pause is no part of the state.

*Nothing new is revealed.* All three rules go by counts and public shapes.

*Load stays bounded.* A firm could already have 16 books a second written and attested, by sending each to four servers. Only its newest book for a run is kept.

## What it costs

- A firm's 101st book and later ones can take 5 to 10 s longer.
- Charters of versions 1 and 2 keep the old rules until they are amended.

## Options

| Option | Why not |
|---|---|
| The client keeps its last books for withdrawals | They run out too, and servers would learn that a late book is a withdrawal |
| Store a book that has no room, and end it at once | The firm would have no receipt, and be in no run until it sent again |
| Close no run while another waits | One slow night would move every firm's cutoff |
| A catch-up from the last book alone | It changes the circuit and the client together, and a mistake settles a debt twice |

**The tests.** `a_withdrawal_is_saved_after_any_number_of_books`, `a_book_within_its_quota_is_taken_however_many_closed_runs_wait` and `the_usual_shape_needs_no_spare_room_behind_four_closed_runs` were expected to fail, and pass.
New are `no_number_of_books_keeps_a_firm_from_replacing_the_last` and `a_spared_book_can_be_replaced_by_one_that_would_be_spared_too`.
`whatever_happens_the_sums_are_right_and_a_run_fits` no longer excuses a refusal behind closed runs. The tests of the old rules run under version 2, and `bad_requests_are_refused_and_change_nothing` checks the pause in place of the cap.
`backlog.rs` plays both kinds of refresh on real servers, with the firm's own program. Another model reviewed the argument and the changed fault test.
