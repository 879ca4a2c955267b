# A queued undo had a fresh export refused

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** An export from an hour after a failed undo was called too old, and its paid bill was set off.

**Cause.** The undo took the time at which it was applied. Likewise, a queued withdrawal of a number on both sides was dropped, since nobody could be asked.

**Fix.** An entry's name has the time at which it was given. A late withdrawal takes both sides.

**Tests.** `a_queued_undo_refuses_no_export_that_was_written_after_it`, `a_queued_withdrawal_of_a_number_that_is_on_both_sides_holds`.

**Cost.** Nothing.
