# The upgrade dropped an unsaved list in silence

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** The old program failed to send an export without a paid bill, and another computer saved a book. After the upgrade `send` succeeded, and the bill was set off.

**Cause.** An overtaken migration took only marks, and counted as done.

**Fix.** The invoices that an unsaved list lacks or shows lower wait for newer files, and the firm is told.

**Tests.** `an_unsaved_list_that_is_overtaken_keeps_its_paid_bill_out`.

**Cost.** Nothing.
