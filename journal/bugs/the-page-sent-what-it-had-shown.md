# The page undid a withdrawal, or a choice that was made elsewhere

**Fixed.** Found by a review of the clients, in Chromium on real servers at `640f95c`.

**How it showed.** A firm sent its files, withdrew a paid bill, and pressed Send again. The review showed no change, but the bill came back and was set off.
And after another computer had chosen drop-out days, any choice on the page erased them, so that a bill was set off two days before it was due.

**Cause.** The files stayed on the page with their old review. The form of choices was filled once, and always sent whole.

**Fix.** Files are refused if they have an invoice that was withdrawn after they were added, on the page or anywhere else in that folder. Adding them anew brings it back, and the review then shows it as new.
Around each sending, every field of the form that the person has not changed takes the folder's present value.

**Tests.** `files_that_are_still_on_the_page_do_not_undo_a_withdrawal`, and the step "one choice on the page undoes no other…" of `tools/browser-test`, which CI does not run.
