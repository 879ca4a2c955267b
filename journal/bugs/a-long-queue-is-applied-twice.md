# A long queue was applied twice

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** 17 changes were saved, and the program was killed before it emptied the queue. The first, an undo, was applied again and lifted a withdrawal.

**Cause.** A sheet remembered 16 changes, and none that it had rejected.

**Fix.** It remembers the whole queue that it was made from. Rejections are stored as news before the book sets out.

**Tests.** `a_long_queue_is_applied_once`, `an_undo_that_found_nothing_lifts_no_later_withdrawal`.

**Cost.** Four bytes of the backup for each queued change.
