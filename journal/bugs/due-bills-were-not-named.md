# A run by the day passed over due bills without a word

**Found by** a model, testing 63808975.

**How it showed.** A number that was used again, a non-member's bill and bills for which a cut quota had no room were neither paid nor named.

**Cause.** Any mark of payment counted as settled, and the other two were in no book.

**Fix.** A run passes over only what is known to be covered in full. The folder keeps the open bills that take no part, and the book the day when the first is due, with a hash of their list. So a computer with no list, or an older one, says only that there are some. Our first version trusted an older list, which a search of lives found. Bills without room stop a run.

**Tests.** `a_number_that_is_used_again_is_named`, `a_run_by_the_day_names_the_due_bills_of_non_members` and `and_bills_for_which_a_cut_quota_has_no_room`.

**Cost.** A non-member's e-invoice is named for as long as it is in the files. The backup has one more date and a hash.
