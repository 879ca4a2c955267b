# A missing page of a bank statement was not noticed

**Found.** A model named it as a lead, and the test confirmed it.

**How it showed.** With one page of two, the bills paid on the other were sent.

**Cause.** `PgNb` and `LastPgInd` were not read.

**Fix.** Each page must have its neighbours among the files, by the id of the message or of the statement. Otherwise the statement [cannot tell](../reading-files/cannot-tell.md).

**Test.** `a_missing_page_may_have_any_payment`.

**Cost.** A bank whose pages share no id raises a question for each.
