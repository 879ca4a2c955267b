# A correction that was credited at once forgot the setoff

**Found by** a model that tested the firm's commands on seven real servers, with a control for each find.

**How it showed.** Between two sendings a bill with a setoff was corrected, the correction credited, and the debt billed anew. The new bill was set off in full.

**Cause.** The correction took up the whole credit, and the first bill counted as paid.

**Fix.** A correction takes up a credit only as far as what it corrects was open.

**Test.** `a_correction_that_is_credited_at_once_keeps_the_setoff_of_what_it_corrects`.

**Cost.** None.
