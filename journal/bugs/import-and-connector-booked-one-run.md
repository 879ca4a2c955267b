# An import and a connector each booked the same run

**Found by** a model, in the check of the fixes to the readers and connectors.

**How it showed.** Tryton imported a run that `--booked-through` had recorded. And with run 1 cancelled and run 2 imported, the connector suggested the answer 0, and then booked both.

**Cause.** The module and the connector each had their own idea of what is booked, and the connector's had no imports. An answer is one number, so it cannot say that only the later of two runs is booked.

**Fix.** Both ask `Booked` in `tryton.py`, which reads moves, answers, imports and their cancellations. Whatever the answer, an imported run is only recorded. In GnuCash the statement's texts in the clearing account show an import. An answer settles the first run that was asked about: a later one that the amounts show as booked is asked about by itself.

**Test.** `test_nor_can_one_that_was_said_to_be_booked_until_that_is_taken_back`, `test_an_imported_run_is_only_recorded_whatever_the_answer` and `test_a_run_that_was_booked_otherwise_after_a_cancelled_one_is_not_booked_again`. GnuCash's importer needs its windows, so the test enters the lines with their texts itself.

**Cost.** To import a run after a wrong answer, its move must be cancelled first.
