# A bank statement was weighed against an old state

**Found by** a model that tested the firm's commands on seven real servers, with a control for each find.

**How it showed.** A remainder was paid to a name that no invoice has, and a folder that had not yet heard of the setoff offered it again. And a statement that was added during an outage missed a bill from the firm's other computer.

**Cause.** Files are read before the fetch, so that they are queued even if that hangs.

**Fix.** They are read again if the fetch brings a run. If they have waited in the queue, the invoices that they were not weighed against [are in doubt](asking-once.md).

**Test.** `a_payment_of_the_remainder_counts_although_this_folder_had_not_heard_of_the_setoff` and `a_queued_bank_statement_may_pay_a_bill_that_the_other_computer_has_added`.

**Cost.** A second reading after each run, whether or not that set anything off. It falls between two requests, so with large files a server can see from the pause that a firm gives bank statements.
