# Books got into the wrong run while a close was late

**How it showed.** In three ways, of which the first two let a firm decide after the cutoff whether its book counted.

1. Two honest servers stored a book in time. An hour after the cutoff a third stored it, and two liars attested with an early time. It was in that run.
2. With two servers down and one clock slow, a book reached four servers and got no receipt. Sent again 20 s after the cutoff, it was saved for that run.
3. Four clocks were fast for some seconds, in which a book was saved for run 2. They were put right, and the firm withdrew a paid invoice half an hour before the cutoff. That book too went to run 2, and run 1 set the invoice off.

**The causes.** An attestation kept its date for as long as the book was pending. And a new book was never for an earlier run than the firm's newest.

**The fix.** At each attestation, those of the firm's pending books are moved up to their server's latest reading if that is after the cutoff, and to the time that four readings have reached if that is.
Four readings include a right one, and an admitted book is never moved, so no book that was saved in time changes its run. The operators' request to close used to erase the readings, and now keeps them for this purpose.
A book that is in time for the open run replaces its firm's book for the next one too.

**What remains** is the time that the servers' readings take to get into the log ([cutoffs](../docs/cutoffs.md#while-a-close-is-late)).
`no_book_is_completed_for_a_run_between_its_cutoff_and_the_first_readings` is expected to fail. Refusing a late fifth attestation would stop all saving with two servers down and one clock fast, and a lying fifth could date it early anyway.

**The tests,** in `crates/rules/src/state/tests.rs`: `liars_cannot_complete_a_book_for_a_run_whose_cutoff_has_passed`, `a_book_that_four_servers_had_at_the_cutoff_…` and `a_book_in_time_replaces_one_that_fast_clocks_put_in_a_later_run`.
The model `close` asked only about books that were first sent after the cutoff. It now asks about those that are completed after it, and finds the first case without the fix. It has no four wrong clocks, and so not the third.
