# `watch` forgot what it had read

**Fixed.** Found by a review of the clients, on real processes at `c01a30e`.

**How it showed.** A paid or credited bill of 1,000.00 came back from a file that nobody had touched. It was set off, with no warning, in the first four cases. In the last two only the list was looked at.

| After | Test |
|---|---|
| Its credit note was taken out of the folder | `a_credit_note_that_has_gone_brings_no_invoice_back` |
| A second e-invoice with its number came and was deleted | `a_rival_that_has_gone_brings_no_paid_invoice_back` |
| Its folder was away for one round | `a_file_that_was_away_brings_back_no_invoice_that_was_paid_before`, `a_file_that_was_away_brings_back_no_invoice_that_a_person_left_out_meanwhile` |
| The round that showed it as paid had an error | `a_payment_counts_although_its_export_has_an_error` |
| Its folder was given with `--payables` | `an_old_file_is_no_news_when_its_side_is_no_longer_given` |
| An upgrade from before [the last such fix](another-path-made-old-files-new.md) | `an_old_file_is_no_news_after_an_upgrade` |

**Cause.** Each listing replaced the memory of rows with those that it had just taken, and a round with an error noted nothing. So whatever kept a row from one round made it news in the next. The last two cases changed the digest by which a file is known.

**Fix.**
- A row that says more than the list is never forgotten. An invoice that left the book only for want of its file still comes back with it (`an_invoice_comes_back_with_a_file_that_was_away`).
- Rows that are paid or amended are noted before any error is looked at, and the next listing leaves them out unless a new file has them as open. An amended e-invoice is held back when it returns, as before.
- An e-invoice that `watch` saw before a person last sent is older than that sending, as an export is by its time.
- A file's side is no part of its digest, and the earlier digests are recognised.

Another review saw each test in the table fail without the fix, attacked it on real processes with files that were away, credited and written again, and found no new wrong answer, but [two older cases](a-file-that-was-away-is-news.md).
