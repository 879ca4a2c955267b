# Unknown words in tables passed as debts

Found by a model, testing 63808975.

**How it showed.** A row was offered although its means was `Cash`, its terms `Prepaid`, a tax was withheld, a note in an unlisted language called it paid, its series was one of credits, a heading gave a scale, or its past due date was headed `Date`.

**Cause.** Each was looked up in a list of dangerous words.

**Fix.** Each is asked about once unless it is understood. See [the decision](../reading-files/naming-what-is-understood.md).

**Test.** Four tests that were expected to fail, and `a_means_or_terms_that_may_be_a_payment_are_asked_about`.

**Cost.** A stored layout may get a new question, which stops unattended sending until it is answered.
