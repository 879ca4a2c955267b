# An undo for all reopened paid e-invoices

**Found by** a model that tested the firm's commands on seven real servers, as a lead.

**How it showed.** After `withdraw --all` and its undo, a bill was on offer whose bank statement had gone.

**Cause.** The undo reopened all that was closed.

**Fix.** One that was shown as paid is reopened only by its number.

**Test.** `only_an_undo_by_number_reopens_a_bill_that_a_statement_has_paid`.

**Cost.** A byte a row. Those that `aeb6ae80` closed lack it until a statement shows them again.
