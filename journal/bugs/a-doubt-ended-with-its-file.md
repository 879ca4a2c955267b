# A bank statement's question ended with its file

**Found by** a model, in a check of the fixes to the readers.

**How it showed.** A batch held a bill back. The next day's statement overwrote the file, nobody had answered, and the next sending offered the bill.

**Cause.** Any whole files without the doubt ended it, whether it was answered or its statement had gone.

**Fix.** The sheet keeps a hash of each statement that has a question. If one is missing from the next whole files, the invoices that waited [need an answer of their own](../reading-files/asking-once.md).
A tester then saw the question end when its bill was credited. Such a bill now counts as one that may be paid, so its reissue stays out: `a_bill_that_a_batch_may_have_paid_stays_out_when_it_is_issued_anew`.

**Test.** `bills_wait_for_an_answer_about_a_batch_although_its_statement_has_gone`.

**Cost.** If a statement is overwritten by a longer one before its warning is answered, the firm answers both that and the invoices.
