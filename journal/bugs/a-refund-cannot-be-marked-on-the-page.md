# A refund could not be marked as paid on the page

**Found by** a model, in the check of the pages at `7eb82344`.

**How it showed.** A firm that sends e-invoices was shown a refund, and had bills held back for it, long after it was paid.

**Cause.** Only `withdraw --undo` could end it.

**Fix.** The page asks for the credit note's number, and queues that undo. It refuses one that lowers no refund, or that would put any invoice back: the undo forgets the whole note, and a refund may be only its excess. Our first version missed that, and another model found it.

**Test.** In `tools/browser-test`, `book.test.js`: "a refund can be said to be paid". Also `saying_that_a_refund_is_paid_puts_no_credited_bill_back` and `the_refund_of_a_notes_excess_frees_no_bill_that_the_rest_covers`.

**Cost.** None.

**Since.** The button and its tests have gone. A refund now comes only from a list, and [a confirmation](../firms-programs/the-pages-show-one-view.md) ends every wait.
