# A connector recorded a cancelled answer again

**Found by** a model, testing 63808975 on seven real servers.

**How it showed.** A wrong `--booked-through` was cancelled in Tryton, as the guide says. The next call recorded it again and exited with 0, and the run was never booked.

**Cause.** The folder's note of the answer was revived if the amounts bore it out. They were the very amounts that had raised the question.

**Fix.** The note says whether the ledger has had the answer, and is then never revived. That is noted before the ledger is written, so a kill can only have the question asked again. Reviving remains for an answer that has yet to reach the ledger: one of `aeb6ae80`, or one that was given while GnuCash was open.

**Test.** `test_an_answer_that_is_cancelled_is_asked_for_again` and `test_an_answer_waits_for_a_ledger_that_is_in_use`.

**Cost.** One more field in `ledger.json`. A note of 63808975 gets it at the first call, so an answer that was cancelled just before the upgrade comes back once.
