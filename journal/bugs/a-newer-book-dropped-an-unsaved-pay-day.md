# Replacing a newer book dropped a pay day or a choice that was not saved yet

**Fixed.** Suspected by a review of the fixes for pay days, and shown at `640f95c`.

**How it showed.** A firm gives a pay day on one computer, and the sending fails. Another computer then saves a book. The first is told to send its whole list, and does. That book was saved without the pay day, and nothing said so.
The bill could then be set off as it was paid. A choice such as `--days-before-paying` was lost likewise.

**Cause.** The newer book's pay days overwrote the folder's, whichever had changed. Choices were merged, but against the folder's last attempt. That already had the new choice, so it looked unchanged.

**Fix.** Both are merged against the last book that servers admitted. What was changed here stays. If both computers gave a new pay day, the earlier holds.

**The test** is `a_pay_day_and_a_choice_that_were_not_saved_outlast_another_computers_book`.
