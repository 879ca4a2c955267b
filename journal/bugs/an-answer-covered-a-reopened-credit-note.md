# An answer covered a credit note that was reopened

**How it showed.** Found by a review of [the fix that judges credit notes again](a-credit-note-was-judged-once.md). A folder thinks a credit note harmless, and `recover` is killed just before it would reopen it. A bare `send` then asks about another note of that firm.
The answer comes with a new credit note of a third firm. Reading that reopened the first, and the answer settled it unasked.

**Cause.** Only a note that was new to the folder made it put its question again.

**Fix.** So does one that is reopened.

**Test.** `a_confirmation_answers_for_no_credit_note_that_is_reopened_after_the_question`, which writes the file as such a kill leaves it. We found no way there without one.

A review read the fix and ran its test, and found nothing.
