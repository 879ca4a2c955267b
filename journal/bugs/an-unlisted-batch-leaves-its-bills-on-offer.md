# A batch that listed no payments left its bills on offer

**Found.** A model found it, by giving `check` made-up files after the shapes of public samples, and another in a review of the design.

**How it showed.** A payment run was one entry without a count, or only pointed to a camt.054. Its bills were sent without a word. A batch with a count stopped all sending, even if it was of wages or its camt.054 was among the files.

**Cause.** Only the optional `NbOfTxs` marked a batch, each file was judged alone, and no code was read.

**Fix.** Any mark counts: `Btch`, `AddtlInfInd`, a bank's word for a batch, or transactions that fall short of their entry. Another file lists it if they share an id and the sum. Otherwise the statement [cannot tell](../reading-files/cannot-tell.md), unless the entry is of wages or the like.

**Test.** `a_batch_without_its_payments_holds_back_all_that_it_may_have_paid`, `a_batch_may_be_listed_in_another_file`, `wages_rent_and_charges_hold_nothing_back` and `bills_wait_for_the_payments_of_a_batch_and_the_unpaid_return_with_them`.

**Cost.** All earlier e-invoices on that side wait for the details or an answer. The code `batch` is now a warning.
