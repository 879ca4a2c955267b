# An overtaken bank statement held back all bills

**Found by** a model, in the check of the firm's rules.

**How it showed.** A queued `send --add bank.xml` that followed another computer's book left nothing on offer.

**Cause.** The change did not say with which invoices its payments had been compared.

**Fix.** It does, and only the others wait. That also covers a book that overtakes a running command.

**Test.** `an_overtaken_statement_holds_back_only_the_bills_that_it_was_not_compared_with`.

**Cost.** About 20 bytes an invoice in the queue.
