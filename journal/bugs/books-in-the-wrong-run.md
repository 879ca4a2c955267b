# Books got into the wrong run while a close was late

**How it showed.** In three ways, of which the first two let a firm decide after the cutoff whether its book counted.

1. Two honest servers stored a book in time. An hour after the cutoff a third stored it, and two liars attested with an early time. It was in that run.
2. With two servers down and one clock slow, a book reached four servers and got no receipt. Sent again 20 s after the cutoff, it was saved for that run.
3. Four clocks were fast for some seconds, in which a book was saved for run 2. They were put right, and the firm withdrew a paid invoice half an hour before the cutoff. That book too went to run 2, and run 1 set the invoice off.

**The causes.** A book was dated by its attestations, although a firm or two liars choose when the fifth comes. And a new book was never for an earlier run than the firm's newest.

**The first fix** moved pending attestations past the cutoff once their servers had told the log that it had passed. That left the time until they had, which lasts to the end of a stall of the log.

**The fix** is in `crates/rules/src/state/dating.rs`. Attestations carry no time. The state numbers the books as they get their fifth, and each server logs the latest number that it has seen, with a time that it read afterwards.
Four such sightings on one side of the cutoff decide, and they include a right clock. So a book in the run was complete before the cutoff, and one that was saved before it is in the run ([cutoffs](../../docs/cutoffs.md)).
A book that loses its fifth attestation gets a new number with the next. A book that is in time for the open run replaces its firm's book for the next one too.

**The tests,** in `crates/rules/src/state/tests.rs`: `a_book_that_gets_its_fifth_attestation_after_the_cutoff_…`, `a_book_that_four_servers_had_at_the_cutoff_…`, `a_book_that_loses_its_fifth_attestation_…` and `a_book_in_time_replaces_one_that_fast_clocks_put_in_a_later_run`.
The model `close` asked only about books that were first sent after the cutoff. It now asks about all that get their fifth attestation after it. It has no four wrong clocks, and so not the third case.
With two books under way its search, which CI leaves out for its length, ran to the end at f46d4e0f: 819,523 states, and none breaks a promise.
