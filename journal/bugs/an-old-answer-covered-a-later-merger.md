# An amount that once went ahead covered a later merger

**How it showed.** Found by a review of the clients, on real servers at `640f95c`. An invoice went ahead at 1,000.00, as an e-invoice or by a confirmation, and was paid down to 200.00. Another of 400.00 was set off and merged into it before that was booked. Nothing was held back, and 1,000.00 were set off on 600.00.

**Cause.** The answer that a debt is new covered any amount up to the largest that it was given for, for ever.

**Fix.** [The new rule for confirmations](a-confirmation-outlived-the-cutoff.md) mends this too: the answer lapses when its row grows.

**Test.** `an_amount_that_once_went_ahead_covers_no_later_merger`.
