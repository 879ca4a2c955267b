# Deleting an old statement repeated its setoff

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** After the only statement was deleted, as the guide allows, a sum listed its 300 again.

**Cause.** A sum began after the last statement here, and not after the last run whose setoffs are here.

**Fix.** It begins after the later of the two.

**Tests.** `deleting_an_old_statement_repeats_no_setoff`.

**Cost.** Nothing.
