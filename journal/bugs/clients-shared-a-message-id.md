# All of an office's clients had one message id

**Found by** a model, testing 63808975.

**How it showed.** Files with one number and day had the same `MsgId`, so a bank may refuse the second.

**Cause.** It came from the request, which was only the day.

**Fix.** It comes from the run's random ticket. Runs of 0.3.0 keep theirs.

**Tests.** `record::two_firms_files_of_one_day_have_two_message_ids`.

**Cost.** None.
