# A paid e-invoice returned a week after its pay day

**Found by** a model that tested the firm's commands on seven real servers.

**How it showed.** A firm with monthly bank statements gave a pay day and paid. A week later it sent the same folder, and 1,000 were set off.

**Cause.** A person's sending dated each e-invoice anew, so it passed for overdue.

**Fix.** If that would pass over its pay day or due date, it [waits for an answer](../reading-files/asking-once.md) as `past_pay_day`.

**Test.** `an_einvoice_does_not_return_after_its_pay_day_until_it_is_said_to_be_unpaid`.

**Cost.** One question for each e-invoice that becomes overdue. One that is overdue when it first comes is not asked about.
