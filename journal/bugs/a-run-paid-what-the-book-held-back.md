# A run paid what the book held back

**Found by** a model, testing 63808975.

**How it showed.** A proposal paid a bill that a bank statement had paid, once a later export still listed it. After a new key, `pay` gave the whole figure for a bill of a payment run. `pay` gave a figure for a withdrawn bill without a word.

**Cause.** Offers, figures and runs each had a list of doubts, and a given amount passed most of them.

**Fix.** All take [one verdict](../offers/one-verdict.md).

**Tests.** `a_bill_that_a_bank_statement_has_paid_gets_no_figure_although_a_later_export_lists_it` and `after_a_new_key_a_bill_of_a_payment_run_gets_no_figure`.

**Cost.** Such a bill needs `confirm` before it is paid.
