# A payment run passed over a bill with an overdue instalment

**Found by** a model, testing 63808975 on seven real servers.

**How it showed.** Tryton had a bill with one half ten days overdue, and the other due in twenty. `pay --due-by` for today neither paid nor named it.

**Cause.** A row has one due date. The connector sent the nearest instalment that was still pending, so that the bill dropped out before it, and payment runs read the same date.

**Fix.** The date is never later than today once an unpaid instalment has come due. It is that instalment's own if the next is too far off for this list to be offered then, and else today's, which keeps the bill out. Payments and setoffs that are not reconciled count against the earliest instalments.

Always sending the first date would have left the bill on offer around the second. A second date in each row would do both jobs exactly, but changes the size of every book, and was not built.

**Test.** `test_a_bill_is_due_with_its_first_unpaid_instalment`.

**Cost.** A bill is not set off while one instalment is overdue and the next is within 37 days. A run by the day pays it whole, as it did on the first instalment's day.
