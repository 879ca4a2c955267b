# An old copy of the charter undid later amendments

**How it showed.** Found by a review of the operator's tools, on real servers at `15c3f5e`. A `charter amend` was repeated after a second amendment. It enacted a third, which put the expiry of books back, and so ended a saved book.

**Cause.** The command took the terms of the edited file, and ignored which charter that was a copy of.

**Fix.** The file's history must have as many amendments as the charter in force, unless its terms are in force already.

**Test.** `corrected_addresses_can_be_enacted_and_an_old_copy_undoes_nothing`.
