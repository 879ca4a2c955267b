# A thief could have every later invoice held back, for good

**How it showed.** Found by a review of [the fix that carries pay days in a book](a-bad-file-costs-a-pay-day.md), on real servers at `cb91d9b`. A thief's book said that it was incomplete as of the year 2134.
The firm sent its own files over it, and then had its key replaced. From then on each new invoice waited for a confirmation (`earlier_key`), and the firm's own books handed that on.

**Cause.** While the stolen key is in force, its book passes for that of a second computer. The day was taken as it stood, and nothing ever lowers it.

**Fix.** A day from another folder's book counts as today at the latest.

**Test.** `a_book_cannot_have_invoices_asked_about_that_are_dated_after_it_is_taken_over`.
