# A payment that came before its e-invoice's file was forgotten

**Found by** a model that tested the firm's commands on seven real servers.

**How it showed.** A bank statement paid bills 41 and 42 by number. The file of 42 came a day later, when the next statement had taken that one's place. 42 was set off.

**Cause.** A payment marked only invoices that were known.

**Fix.** For 30 days the sheet keeps the numbers in payments that no invoice has. A new e-invoice with such a number, and no later date, [waits for an answer](../reading-files/asking-once.md).
To ask about every e-invoice that is older than a statement which has gone would hold back nearly all, since files come days after their issue.

**Test.** `a_bill_waits_if_a_statement_that_has_gone_named_it_before_its_file_came`.

**Cost.** A question if a number agrees by chance. The oldest numbers are forgotten when the backup is full.

## Without such a number

Models found that "All open bills" and "Invoice 2027-42" were still forgotten. Now the sheet also keeps a hash of the party and the amount of each payment that no invoice explains. An e-invoice that the payment names explains it for those that come with it.
The test is `a_bill_waits_if_a_statement_that_has_gone_may_have_paid_it_before_its_file_came`. It costs about 15 bytes a payment, and a question for each late file of that firm.
