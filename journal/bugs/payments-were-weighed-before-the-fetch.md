# A bank statement was weighed against an old state

**Found by** a model that tested the firm's commands on seven real servers, with a control for each find.

**How it showed.** A remainder was paid to a name that no invoice has, and a folder that had not yet heard of the setoff offered it again. And a statement that was added during an outage missed a bill from the firm's other computer.

**Cause.** Files are read before the fetch, so that they are queued even if that hangs.

**Fix.** A remainder that they were not weighed against [is in doubt](../reading-files/asking-once.md), if a payment is up to a tenth below it or below all that is open with its firm. So are all invoices, after an addition that another computer has overtaken.
We first read the files again after the fetch. But that fell between two requests, so a server could see from the pause that a firm gives bank statements.

**Test.** `a_payment_of_the_remainder_counts_although_this_folder_had_not_heard_of_the_setoff` and `a_queued_bank_statement_may_pay_a_bill_that_the_other_computer_has_added`.

**Cost.** Such a remainder waits until the files are sent again.
