# A raised expiry and an abandonment revived a book

**Fixed.** Found by a review of the operator's tools, on real servers at `640f95c`.

**How it showed.** A book's last run closed, and its firm was told that an abandonment would give it one more. The operators raised `book_expiry_runs` to 30 and then abandoned that run.
The book stood for 30 more, and was set off in the second of them.

**Cause.** To tell whether a book stood at an amendment, `Charter::expiry` counted runs that were abandoned only afterwards.

**Fix.** An enactment records the first run that was neither published nor abandoned, so servers and firms count only the abandonments before it. An amendment that leaves the expiry alone no longer applies it anew.
The same holds for a lowered expiry: such a book gets the one further run that its firm was told of.

**The test** is `a_raised_expiry_holds_only_for_books_that_stood_when_it_was_enacted`.
