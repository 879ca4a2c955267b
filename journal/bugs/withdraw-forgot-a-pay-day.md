# A withdrawn bill came back without its pay day

**How it showed.** Found by a review of [the fix that carries pay days in a book](a-bad-file-costs-a-pay-day.md), and shown by a review on real servers at `89e6fe9`.
A firm gave a bill a pay day, withdrew it, and sent an export that still had it. The bill was set off on its pay day. One that had only been missing from an export was not.

**Cause.** The folder kept the pay days of invoices that files took off the list, and not of those that `withdraw`, the page or an added credit note did.

**Fix.** It keeps those too. `pay-day --forget` still takes one back.

**Test.** `a_withdrawn_bill_comes_back_with_its_pay_day`.
