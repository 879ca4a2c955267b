# A hand entry in GnuCash passed for the connector's record

**Found by** a model, testing 63808975 on seven real servers.

**How it showed.** Run 2 was entered by hand with the statement's own reference, `Gridlock run 2`, as the memo. The connector never booked or named run 1. One such line hid the rest of its run too.

**Cause.** The connector's record was the text that statements give to people.

**Fix.** It marks each of its transactions in the notes, and only those are records. A payment with just the memo counts like an imported one: the run is only recorded if they add up to it, and is asked about if they are a part.

**Test.** `test_a_later_run_that_was_entered_under_its_name_hides_no_earlier_one`, `test_nor_does_one_line_hide_the_rest_of_its_run` and `test_payments_without_the_mark_are_records_until_one_has_it`.

**What remains.** Earlier releases set no mark, and their records must count. They gave each payment a number, so such payments count until the file has one with the mark. Before that, a hand entry with both the memo and a number is misread as before: `test_known_bug_a_numbered_entry_before_the_first_booking_passes_for_a_record`. Asking every upgraded user what is booked would end that, and would stop every scheduled connector once.

**Cost.** None.
