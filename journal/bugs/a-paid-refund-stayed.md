# A refund was still shown after it had been paid

**Found by** a model that tested the firm's commands on seven real servers.

**How it showed.** An overpaid e-invoice held back later bills, and nothing ended that.

**Cause.** Only a ledger, or the undo of a credit note, could say so.

**Fix.** Once its file has gone, an undo by its number does. The refund's own entry in a bank statement is still not recognised, since a bounced payment looks alike.

**Test.** `a_refund_ends_when_the_firm_says_that_it_has_been_paid`.

**Cost.** One command.
