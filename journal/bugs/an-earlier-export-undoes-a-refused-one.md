# What a refused export showed as paid did not hold

**Found by** a model that checked the fixes to the firm's queue, on real servers.

**How it showed.** In each case 1,000.00 was set off on a bill that was paid or due.

- An export was refused for its size, a faulty row or a missing `--booked-through`. The earlier export then brought its paid bill back.
- A sound export lacked the bill, but the other export was refused as old, or was faulty while that bill was the last of its side.
- A refused export had an earlier due date.
- `status` called the book saved after such a refusal.

**Cause.** A refused export only cleared the date of a row, which the next reading set again. And one refusal made all exports of the sending count as partial.

**Fix.** `rules/refused.rs` takes all that keeps an invoice out as if the files had been taken: lowest amounts, due dates and absences, export by export. The sheet notes that files with news were refused, until others are taken.

**Tests.** `a_bill_that_a_refused_export_shows_as_paid_does_not_return_with_an_earlier_one`, `a_firm_whose_export_was_over_the_quota_is_not_called_saved`, and the first four in `scenes/refusals.rs`.

**Cost.** An invoice that a refused export wrongly lacked needs `--as-stated`, as it would had that been taken.
