# A cut quota ended small books for their padding

**Fixed.** Found by a review of the fix for [the shape of a book](shape-shows-the-size-of-a-book.md).

**How it showed.** That fix made the fault test `with_two_servers_down_a_third_moves_and_cutoffs_limits_and_the_auditor_change` fail, and the test was then given a charter without padding. But the test was right.
Two firms save two invoices each, and the operators lower `max_book_slots` to 16. Each book had counted for 12. Padded, it counted for 96, so it was ended and nothing was set off.
A book that was on its way during such a cut was refused, although the firm's next one fitted.

**The cause.** A cut went by a book's whole shape, of which the firm had chosen little.

**The fix.** A cut spares a book that has a usual shape which the charter still allows, unless it leaves no room for any book. The book keeps the room that it had, so no run can be overfilled.
A client whose book is refused under a smaller quota than it padded for makes it again.

**The tests.** The fault test is as it was, on the default charter. `a_cut_spares_a_book_of_the_usual_shape_unless_it_leaves_room_for_no_book` is in `crates/rules/src/state/tests/room.rs`,
and `a_book_that_was_padded_for_a_quota_which_is_then_cut_is_made_again` in `crates/client/tests/client/main.rs`.

Four tests of the client had also been given a charter without padding. All four run on the default one again.

- `a_recovered_firm_hides_as_much_as_it_did` is as it was.
- `of_two_computers_that_race_one_is_refused` tells the two computers' books apart by their shapes. One now pads to 64 slots a side, where 16 did before.
- `what_servers_see_of_a_book_depends_on_neither_names_nor_results` runs on both charters, since the usual shape could hide a fault of the larger books.
- So does `a_suppliers_name_does_not_change_the_length_of_the_backup`. On the default one its name is ten times as long, so that it still overflows the backup.

**What remained,** until [firms could leave waiting runs](servers-refused-a-withdrawal.md). Padding widens [a known bug](books-that-do-not-fit.md). A quota of 224 holds the usual shape behind three closed runs, where it held the smallest book behind nineteen and more. Beyond that a book needs spare room, and is refused if there is none.
Sending again without padding would show the book's size, and by calculation gain one run, since the padded book before it is in each of those runs. So we did not build that.
`the_usual_shape_needs_no_spare_room_behind_four_closed_runs` was expected to fail.
