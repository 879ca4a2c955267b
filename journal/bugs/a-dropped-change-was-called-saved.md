# A cash command succeeded although another program had dropped its change

**Found by** a model, testing 63808975.

**How it showed.** `cash pay-out` stalled, `watch` rejected its change as late, and the command said to ask the fund.

**Cause.** The command worked its outcome out anew, as if the change were not late.

**Fix.** The book notes which of its last changes it has rejected.

**Tests.** `cash::a_change_that_another_program_has_dropped_fails_its_own_sending`.

**Cost.** Up to five bytes in the backup for each.
