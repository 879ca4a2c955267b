# Repeating a failed sending confirmed what nobody had been shown

**How it showed.** Found by a review of the clients. An invoice of 1,000.00 was set off in full, and entered anew under another number before that was booked. Both firms gave `--as-stated` for another invoice's amount while three servers were down. The sending failed and named nothing. Repeating it confirmed the new number, and the debt was set off twice.

**Cause.** Being on the folder's list was taken for having been held back and shown, and a failed sending has already written the list. The same held for credit notes, for another date of issue and for what rests on an earlier key. A number that had merely gone ahead in an earlier book was confirmed as well.

**Fix.** After a book is saved and its held-back invoices have been named, they are noted with their reasons in `shown.json`. A confirmation answers for those, and for amounts that are in doubt, and for nothing else. That is so for `send --as-stated` without files too.

**Tests.** `repeating_a_sending_that_failed_confirms_nothing_that_it_has_not_shown` and `confirming_an_amount_answers_for_no_number_that_has_merely_been_sent`.
