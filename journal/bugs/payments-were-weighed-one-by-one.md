# A bank payment was weighed without the other payments, the credited invoices or the listed ones

**Found by** a model's test of the firm's side at `7eb82344`, on real servers.

| How it showed | Cause | Fix | Test in `unclear_payments.rs` |
|---|---|---|---|
| An e-invoice was paid, credited and reissued. The reissue was set off in full. | Payments counted only for invoices that no credit note named | One that is plainly for a wholly credited invoice counts too | `a_payment_counts_although_its_invoice_is_credited` |
| 600 and 400 were paid after a setoff of 300, and no refund was shown | Only the largest counted, since two files may show one payment | They add up. Equal amounts are one payment if they are in two files, within six days and not under two references of the bank, or if that amount has come back. | `the_payments_for_one_invoice_add_up_and_each_counts_once` |
| A transfer with last month's text left this month's bill on offer | The same | A payment that would overpay its invoice holds back that firm's others, and is asked about | `a_payment_that_names_a_paid_invoice_may_be_for_another` |
| `send --add` with a statement and a new bill counted that bill as paid | The listed bill, which explained the payment, was seen only afterwards | The second weighing overrules the first | `a_payment_for_a_listed_invoice_closes_none_that_is_added_with_it` |

**Cost.** A bill that was truly paid twice costs one question.

**What that left** is [mended since](payments-that-did-not-add-up.md).

**A model's check of this fix found that it broke four things,** which are mended, each with a test. A bill that was paid less its credit held back the next. A payment counted twice if its return had no amount of its own, or was a plain transfer, or if it was pending for five days. And `--add` reopened a bill that was paid under last month's number.
