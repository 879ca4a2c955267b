# What a check of the questions and the clock found

**Found by** a model that read [those fixes](../reading-files/asking-once.md), and tried them on real servers. The first three were caused by them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a clock two days ahead, Monday's export beat Tuesday's | Only exports that lay ahead were dated back | All or none | `exports_keep_their_order_when_the_clock_is_corrected` |
| After a sending by hand, a refused export cost a book each round | Only files that were taken ended the note of that sending | `watch` notes that it has seen it | `a_refused_export_costs_one_book_although_a_person_has_sent_before` |
| All partners were called not enrolled | Files were read again after the members were checked | They are read once | None |
| A withdrawn bill was set off under a corrected id and amount | Only marks that had left earlier were compared | Any that the files lack | `a_withdrawn_number_is_asked_about_when_it_comes_under_another_id` |
| An undo for all lifted every withdrawal, if its question had just ended | Only the same command counted as a repeat | For a week after any question it lifts none | `an_answer_that_comes_after_its_question_has_ended_lifts_no_withdrawal` |
| A remainder was offered after 35 runs, with nobody having said that it is booked | Its setoff was no longer looked at | It is a doubt in the row | `a_remainder_waits_for_the_firms_word_however_long_that_takes` |
| `--add --booked-through` kept a later question from being asked | What had been said was kept for the whole ledger | For each row | `an_addition_that_says_what_is_booked_answers_no_question` |
| An empty export of sales ended a supplier's debt | It spoke for both sides | Not if the ledger has only had sales. A first try, only if it is the first export, hid a refund in the search. | `an_export_of_the_other_side_ends_no_deficit` |

Three more were only read, and were mended without a test. A bill came back the day after its e-invoice's due date. A corrected answer brought no new credit under `watch`. And the list of statements with a question had no bound.

**Cost.** For a week after a question, withdrawals are lifted only by number.
