# An export from before a booking brought back a debt that was billed anew

**How it showed.** Found by a search for the mistake of [a reused number](bug-a-reused-number-forgot-its-setoffs.md) elsewhere. Of invoice 1, of 100, 30 are set off. It is entered anew as 9, and is held back. The setoff is booked, and 9 goes ahead at 70. Then the earlier export is sent again, truly said to show no setoff, and 9 was offered at 100.

**Cause.** Once any book had said that a run is booked, its setoffs counted as booked in every later list.

**Fix.** A row that comes back with an amount at which it was held back is judged by its own basis, unless it has gone ahead with that amount since.

**What is left.** An export that this folder has not sent before the booking still goes ahead. Judging every row by its own basis would catch it. But a row comes with no basis from `watch`, and from a person who has no setoff to name, so all new trade with a firm would wait for good after one setoff in full. That is by reasoning: it was not tried.

**Tests.** `an_export_from_before_a_booking_does_not_bring_back_a_debt_that_was_billed_anew`, and for what is left `an_export_that_is_first_sent_after_a_later_one_does_not_bill_a_debt_anew`, which is expected to fail.
