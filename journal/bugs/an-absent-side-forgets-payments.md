# A sending without the bills forgot what was paid on them

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** Only receivables were sent once. A copy of an old export then offered 1,000 of a bill that had fallen to 400.

**Cause.** The rows of an absent side were dropped without a trace.

**Fix.** They keep their amounts until the side is back, or leave a trace after 30 days.

**Tests.** `a_sending_without_the_bills_forgets_no_payment`.

**Cost.** Raising such a row, or bringing a side back after 30 days, needs `--as-stated`.
