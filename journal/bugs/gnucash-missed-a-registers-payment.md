# GnuCash's connector missed a register's payment, and a doubted bill counted as paid

**Found by** a model, in the check of the fixes to the readers and connectors, and another on real servers.

**How it showed.** A payment from before the posting, with "Invoice #N-2", left that bill on offer. And where a payment did keep bills out, an unbooked setoff showed as a refund, and the bills were `came_back` once it was assigned.

**Cause.** Only the whole name counted, or a number between spaces, and two signs were needed. A doubted bill was left out of the list, which says that it is paid.

**Fix.** In `unassigned.py` one sign is enough: the number in any spelling, a word of the name, or an amount within 3%. A payment that nothing explains holds back all earlier bills. They are sent with the status `may be paid`, which counts in the account and holds them back as `unclear_payment`.

**Test.** `test_so_does_one_that_may_be_for_it_however_it_is_worded` and `test_such_a_bill_shows_no_refund_and_returns_with_the_doubts_end`.

**Cost.** More bills wait until a payment is assigned. A part payment from before the posting, with no name and no number, is still missed.

A model's check found that such a bill then covered a credit. Beside one, all of that partner's bills now wait: `test_nor_does_it_cover_a_credit`.
