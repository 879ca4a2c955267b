# A file that was away is news, whatever happened meanwhile

**Fixed by [a book without a list](../offers/a-book-without-a-list.md).** An e-invoice whose file has gone counts as paid, until a person undoes that. The test is `a_file_that_was_away_brings_back_no_invoice_that_was_paid_meanwhile`.

## Under the earlier design

Found by a review of [the fix for `watch`'s memory](watch-forgot-what-it-had-read.md), on real processes. Both cases are older than that fix.

**How it showed.** `watch` had sent an e-invoice of 1,000.00. Its folder was then away, so the invoice left the book. When the folder came back, the invoice was listed and set off without a warning, although meanwhile:

| | Test, expected to fail |
|---|---|
| An export had shown it as paid, and that row had gone again | `a_file_that_was_away_brings_back_no_invoice_that_was_paid_meanwhile` |
| The book had expired | `a_file_that_was_away_does_not_outlast_the_book` |

With the folder in place, it was left out in both cases, and the firm was told. The other firm must still send the invoice too.

**Cause.** An invoice that leaves the book for want of its file is meant to come back with it, so `watch` forgets that it has read that row. A later payment or expiry then finds no row to overrule, and the names of paid invoices are kept only until the next listing.

**No fix was tried,** for lack of time to test one. `watch` would have to keep the rows of files that are away, and mark them at each payment and expiry. It cannot tell such a file from an export that was replaced, so that memory needs a bound.
